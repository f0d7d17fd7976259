package txn

import "strconv"

var reasons = map[int]string{
	100: "Trying", 180: "Ringing", 183: "Session Progress", 200: "OK", 202: "Accepted",
	400: "Bad Request", 403: "Forbidden", 404: "Not Found", 405: "Method Not Allowed", 408: "Request Timeout",
	410: "Gone", 415: "Unsupported Media Type", 420: "Bad Extension", 422: "Session Interval Too Small",
	469: "Bad Info Package", 489: "Bad Event", 501: "Not Implemented",
	480: "Temporarily Unavailable", 481: "Call/Transaction Does Not Exist", 482: "Loop Detected",
	483: "Too Many Hops", 484: "Address Incomplete", 486: "Busy Here", 487: "Request Terminated",
	488: "Not Acceptable Here", 491: "Request Pending", 500: "Server Internal Error", 502: "Bad Gateway",
	503: "Service Unavailable", 504: "Server Time-out", 600: "Busy Everywhere", 603: "Decline",
	604: "Does Not Exist Anywhere", 606: "Not Acceptable",
}

var statusLines = func() map[int]string {
	lines := map[int]string{}
	for status, reason := range reasons {
		lines[status] = statusLine(status, reason)
	}
	return lines
}()

func statusLine(status int, reason string) string {
	return "SIP/2.0 " + strconv.Itoa(status) + " " + reason
}

// StatusLine returns the first line of a response, without its CRLF.
func StatusLine(status int) string {
	if line, known := statusLines[status]; known {
		return line
	}
	return statusLine(status, "Refused")
}
