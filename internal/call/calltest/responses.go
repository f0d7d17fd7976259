package calltest

// Trying sends 100.
func (c *Call) Trying() { c.respondFirst(100, "", "") }

// AnswerWith sends 200 with any description.
func (c *Call) AnswerWith(body string) {
	c.respondFirst(200, "", body)
	c.State = Up
}
