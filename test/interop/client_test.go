package interop

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"text/template"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
)

// client is a real program on a machine of its own.
type client struct {
	site    *site
	t       *testing.T
	host    network.Host
	IP      netip.Addr
	Dir     string
	input   io.Writer
	process *os.Process
	// identity is the signature on a carrier's call.
	identity string
	read     int // How much of its log expect has passed.
}

func (s *site) newClient(name string) *client {
	c := &client{site: s, t: s.t, host: s.nextHost, IP: s.nextHost.IP(), Dir: filepath.Join(s.dir, name)}
	s.nextHost++
	nettest.Must(s.t, s.net.Boot(c.host, nil))
	nettest.Must(s.t, os.MkdirAll(c.Dir, 0o700))
	return c
}

// hide moves the client to a private network, behind a NAT that picks random ports and lets in only answers.
func (c *client) hide() {
	c.IP = netip.AddrFrom4([4]byte{10, 0, byte(c.host), 2})
	router, lan := c.IP.Prev(), fmt.Sprint("lan", c.host)
	gateway, err := netns.Get()
	nettest.Must(c.t, err)
	defer gateway.Close()
	nettest.Must(c.t, c.site.net.Within(c.host, func() error {
		link := netlink.NewVeth(netlink.LinkAttrs{Name: "lan", TxQLen: -1})
		link.PeerName, link.PeerNamespace = lan, netlink.NsFd(gateway)
		if err := netlink.LinkAdd(link); err != nil {
			return err
		}
		return feed(fmt.Sprintf("address flush dev %[1]s\nlink set %[1]s down\naddress add %s/24 dev lan\nlink set lan up\nroute replace default via %s\n",
			network.Interface, c.IP, router), "ip", "-batch", "-")
	}))
	nettest.Must(c.t, feed(fmt.Sprintf("address add %s/24 dev %[2]s\nlink set %[2]s up\n", router, lan), "ip", "-batch", "-"))
	nettest.Must(c.t, os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	c.render("nat.nft", "nat.nft", map[string]any{"LAN": lan, "Public": fmt.Sprint("100.64.0.", c.host)})
	nettest.Must(c.t, feed("", "nft", "-f", c.path("nat.nft")))
}

func feed(input string, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

func (c *client) path(name string) string { return filepath.Join(c.Dir, name) }

// render writes one of the client's files from a template in testdata.
func (c *client) render(name, source string, data any) {
	var text strings.Builder
	nettest.Must(c.t, template.Must(template.ParseFiles(filepath.Join("testdata", source))).Execute(&text, data))
	nettest.Must(c.t, os.WriteFile(c.path(name), []byte(text.String()), 0o600))
}

func (c *client) run(program string, args ...string) {
	log, err := os.OpenFile(c.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	nettest.Must(c.t, err)
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env = c.Dir, log, log, []string{"HOME=" + c.Dir, "PATH=" + os.Getenv("PATH")}
	c.input, err = cmd.StdinPipe()
	nettest.Must(c.t, err)
	c.site.start(c.host, cmd, log.Name())
	c.process = cmd.Process
}

func (c *client) say(format string, args ...any) {
	_, err := fmt.Fprintf(c.input, format+"\n", args...)
	nettest.Must(c.t, err)
}

func (c *client) log() []byte {
	text, err := os.ReadFile(c.path("log"))
	nettest.Must(c.t, err)
	return text
}

// expect waits for the program to print something that it has not printed before the last expected thing.
// It returns the pattern's last group.
func (c *client) expect(pattern string) (group string) {
	c.t.Helper()
	wanted := regexp.MustCompile(pattern)
	eventually(c.t, fmt.Sprintf("%s prints %q", filepath.Base(c.Dir), pattern), func() bool {
		text := c.log()[c.read:]
		found := wanted.FindSubmatchIndex(text)
		if found != nil {
			c.read, group = c.read+found[1], string(text[found[len(found)-2]:found[len(found)-1]])
		}
		return found != nil
	})
	return group
}

// printed checks that the program has printed the text at any time.
func (c *client) printed(text string) {
	c.t.Helper()
	if !strings.Contains(string(c.log()), text) {
		c.t.Fatalf("%s has not printed %q", filepath.Base(c.Dir), text)
	}
}
