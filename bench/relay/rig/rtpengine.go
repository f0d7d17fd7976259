package rig

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// RTPEngine is Debian's rtpengine in user space, without Redis.
var RTPEngine = Contender{Name: "rtpengine", Start: startRTPEngine}

func startRTPEngine(r *Run) error {
	if len(r.servers) > 1 {
		return errors.New("it runs on one server only")
	}
	control := netip.AddrPortFrom(ServerIP(0), 2223)
	command := exec.Command("rtpengine", "--config-file=none", "--foreground", "--log-stderr", "--log-level=3", "--table=-1",
		"--interface="+ServiceIPs(0)[0].String(), "--listen-ng="+control.String(), "--port-min=10000", "--port-max=32767",
		"--endpoint-learning=immediate", fmt.Sprint("--num-threads=", cmp.Or(r.options.threads, max(4, len(r.Ends)/1000))))
	command.Stderr = os.Stderr
	if err := r.Launch(0, command); err != nil {
		return err
	}
	conn, err := net.Dial("udp", control.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	ng := &ngClient{conn: conn}
	for try := 0; ; try++ {
		if _, err := ng.ask(map[string]string{"command": "ping"}); err == nil {
			break
		} else if try == 100 {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	for i := 0; i < len(r.Ends) && err == nil; i += 2 {
		phone, carrier := &r.Ends[i], &r.Ends[i+1]
		if err = ng.negotiate(map[string]string{"command": "offer"}, i, phone, carrier); err == nil {
			err = ng.negotiate(map[string]string{"command": "answer", "to-tag": "carrier"}, i, carrier, phone)
		}
	}
	return err
}

// ngClient speaks rtpengine's control protocol: a cookie and a bencoded dictionary.
type ngClient struct {
	conn   net.Conn
	cookie int
}

func (c *ngClient) ask(fields map[string]string) (string, error) {
	c.cookie++
	request := fmt.Appendf(nil, "%d d", c.cookie)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		request = fmt.Appendf(request, "%d:%s%d:%s", len(name), name, len(fields[name]), fields[name])
	}
	if _, err := c.conn.Write(append(request, 'e')); err != nil {
		return "", err
	}
	if err := c.conn.SetReadDeadline(time.Now().Add(5 * time.Second)); err != nil {
		return "", err
	}
	reply := make([]byte, 1<<13)
	n, err := c.conn.Read(reply)
	if err == nil && !strings.HasPrefix(string(reply), fmt.Sprint(c.cookie, " ")) {
		err = fmt.Errorf("a reply to another request: %s", reply[:n])
	}
	return string(reply[:n]), err
}

var (
	portLine = regexp.MustCompile(`m=audio (\d+) `)
	keyLine  = regexp.MustCompile(Suite + ` inline:([A-Za-z0-9+/=]+)`)
)

func profileOf(e *End) string {
	if e.SpeakKey != "" {
		return "RTP/SAVP"
	}
	return "RTP/AVP"
}

// negotiate passes one end's SDP through, and gives the other what it would read from the result.
func (c *ngClient) negotiate(fields map[string]string, call int, from, to *End) error {
	sdp := fmt.Sprintf("v=0\r\no=- 1 1 IN IP4 %[1]s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\nm=audio %d %s %d\r\n",
		from.At.Addr(), from.At.Port(), profileOf(from), from.payloadType)
	if from.SpeakKey != "" {
		sdp += "a=crypto:1 " + Suite + " inline:" + from.SpeakKey + "\r\n"
	}
	maps.Copy(fields, map[string]string{"call-id": fmt.Sprint(call), "from-tag": "phone", "ICE": "remove", "transport-protocol": profileOf(to), "sdp": sdp})
	reply, err := c.ask(fields)
	if err != nil {
		return err
	}
	port, key := portLine.FindStringSubmatch(reply), keyLine.FindStringSubmatch(reply)
	if port == nil || (key == nil) != (to.SpeakKey == "") {
		return fmt.Errorf("unexpected reply: %s", reply)
	}
	if key != nil {
		to.ListenKey = key[1]
	}
	number, err := strconv.ParseUint(port[1], 10, 16)
	to.Anchor = netip.AddrPortFrom(ServiceIPs(0)[0], uint16(number))
	return err
}
