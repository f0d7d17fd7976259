package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/admin/console"
	"stayline/internal/operation/localcluster"
)

// tab has the web page's phone.
type tab struct {
	*operator
	ctx context.Context
}

func (p tab) do(actions ...chromedp.Action) {
	p.Helper()
	nettest.Must(p, chromedp.Run(p.ctx, actions...))
}

func (p tab) fill(id, text string) { p.do(chromedp.SetValue("#"+id, text, chromedp.ByQuery)) }

// click works in a tab that is not in front.
func (p tab) click(id string) {
	p.do(chromedp.Evaluate(fmt.Sprintf("document.getElementById(%q).click()", id), nil))
}

func (p tab) until(condition string) {
	p.Helper()
	p.await(condition, func() (holds bool) {
		p.do(chromedp.Evaluate(condition, &holds))
		return holds
	})
}

func (p tab) shows(text string) {
	p.Helper()
	p.until(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

// hears waits until the loudest part of what the tab plays is the other tab's tone, or else is music.
func (p tab) hears(tone bool) {
	p.Helper()
	p.until(`document.querySelector("audio").srcObject !== null`)
	p.do(chromedp.Evaluate(`if (!window.ear) {
		const audio = new AudioContext({ sampleRate: 8000 });
		window.heard = audio.createMediaStreamSource(document.querySelector("audio").srcObject);
		window.ear = heard.connect(new AnalyserNode(audio, { smoothingTimeConstant: 0 }));
	}
	window.matches = 0`, nil))
	p.until(fmt.Sprintf(`{
		const levels = new Float32Array(ear.frequencyBinCount);
		ear.getFloatFrequencyData(levels);
		const loudest = Math.max(...levels), hertz = levels.indexOf(loudest) * 4000 / levels.length;
		(matches += loudest > -70 && Math.abs(hertz - 440) < 10 === %v) > 15
	}`, tone))
}

// refuseNextInvites answers in the cluster's place, as that does when an offer comes at a bad time.
func (p tab) refuseNextInvites(first, second string) {
	p.do(chromedp.Evaluate(fmt.Sprintf(`{
		const statuses = [%q, %q], send = WebSocket.prototype.send;
		WebSocket.prototype.send = function (text) {
			if (!text.startsWith("INVITE") || statuses.length === 0) return send.call(this, text);
			const data = text.replace(/.*/, "SIP/2.0 " + statuses.shift());
			setTimeout(() => this.onmessage({ data }));
		};
	}`, first, second), nil))
}

// newBrowser trusts any certificate, as a person does who has accepted that of `cluster up`.
func newBrowser(t *testing.T, path string) context.Context {
	// A browser sends no audio from a machine that has only a loopback interface.
	link := netlink.NewVeth(netlink.LinkAttrs{Name: "eth0", TxQLen: -1})
	link.PeerName = "peer"
	address, _ := netlink.ParseAddr("192.0.2.2/24")
	nettest.Must(t, netlink.LinkAdd(link))
	nettest.Must(t, netlink.AddrAdd(link, address))
	nettest.Must(t, netlink.LinkSetUp(link))
	nettest.Must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: link.PeerName}}))
	nettest.Must(t, netlink.RouteAdd(&netlink.Route{Gw: []byte{192, 0, 2, 1}}))

	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.WSURLReadTimeout(time.Minute), chromedp.IgnoreCertErrors, chromedp.DisableGPU, chromedp.NoSandbox,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"), chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
	)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx, chromedp.WithErrorf(t.Logf))
	t.Cleanup(cancel)
	nettest.Must(t, chromedp.Run(ctx))
	return ctx
}

func TestTheWebPagesPhonesTalkThroughATakeover(t *testing.T) {
	path, err := exec.LookPath("chromium")
	if err != nil {
		nettest.Lacks(t, "chromium is not installed")
	}
	if !nettest.Isolate(t) {
		return
	}
	o, browser := newOperator(t), newBrowser(t, path)
	defer o.up("--lease 2s")()
	o.write("phones.csv", "tenant,domain,extension,password\nacme,acme.test,100,hush\nacme,acme.test,101,hush\n")
	o.run("import phones phones.csv --dir c", 0, "3 added")
	cluster, err := localcluster.Open(filepath.Join(o.folder, "c"))
	nettest.Must(t, err)
	client := cluster.Client()
	defer client.Close()
	address, stop, err := console.Open(client, 0)
	nettest.Must(t, err)
	defer stop()

	open := func(extension, password string) tab {
		ctx, cancel := chromedp.NewContext(browser)
		t.Cleanup(cancel)
		p, link := tab{o, ctx}, ""
		p.do(chromedp.Navigate(address))
		p.shows("127.") // The page tells the phone of the service addresses.
		p.do(chromedp.Evaluate(`document.querySelector("header a").href`, &link))
		p.do(chromedp.Navigate(link))
		p.fill("domain", "acme.test")
		p.fill("extension", extension)
		p.fill("password", password)
		p.click("register")
		p.click("tone")
		return p
	}
	open("100", "wrong").shows("Check the domain")
	ann, bob := open("100", "hush"), open("101", "hush")
	ann.shows("Ready")
	bob.shows("Ready")
	ann.fill("number", "101")
	ann.click("call")
	bob.shows("100 is calling")
	ann.click("hang-up")
	bob.shows("Ready")
	ann.click("call")
	bob.shows("100 is calling")
	bob.click("answer")
	ann.hears(true)
	bob.hears(true)

	var before api.Call
	call := func(holds func(api.Call) bool) func() bool {
		return func() bool {
			calls, _ := client.Calls(t.Context())
			return slices.ContainsFunc(calls, holds)
		}
	}
	o.await("the call is listed", call(func(c api.Call) bool { before = c; return c.Answered }))
	ann.refuseNextInvites("491 Request Pending", "500 Server Internal Error")
	ann.click("hold")
	ann.shows("is on hold")
	bob.hears(false)
	ann.click("resume")
	ann.shows("Connected")
	for _, node := range o.state().Nodes {
		if node.Name == before.Owner {
			nettest.Must(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	o.await("the call is taken over", call(func(c api.Call) bool { return c.ID == before.ID && c.Epoch > before.Epoch }))
	ann.hears(true)
	bob.hears(true)
	ann.shows("Its longest gap was")
	bob.click("hang-up")
	ann.shows("Ready")

	ann.click("call")
	bob.until(`document.title === "100 is calling"`)
	bob.click("answer")
	ann.shows("Its longest gap was")
	for _, node := range o.state().Nodes {
		if node.PID > 0 && node.Name != before.Owner {
			nettest.Must(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	ann.shows("No audio has arrived for")
	ann.do(chromedp.Evaluate(`new MutationObserver(() => window.told ||= problem.innerText.includes("not put on hold")).observe(problem, {childList: true})`, nil))
	ann.click("hold")
	ann.until(`window.told === true`)
}
