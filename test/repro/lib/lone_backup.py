"""Of two servers, one is killed while the third member is away. Its phone on TCP must keep its connection."""
import signal
import time

from . import clients_kit as kit
from . import phones_kit as p
from . import sipkit as k
from . import store_kit as store


def play(*, away_s: float, restarts: bool) -> None:
    with store.scene() as folder:
        small = kit.Small(folder, c_serves=False)
        site = small.site
        on_tcp = p.Phone("127.0.1.2", "101", small.phone.domain, site.sip("a")[0], "TCP")
        small.tenant["phones"].append({"extension": on_tcp.user, "password": on_tcp.password})
        small.open()
        on_tcp.register()
        time.sleep(2)
        site.kill("c") if restarts else site.send("c", signal.SIGSTOP)
        site.kill("a")
        time.sleep(away_s)
        site.start("c") if restarts else site.send("c", signal.SIGCONT)
        time.sleep(8)
        k.Attempt(small.phone.towards("101"), on_tcp)
        rang = k.poll(lambda: on_tcp.calls, 8)
        store.verdict(not rang, f"the phone {'rings' if rang else 'does not ring'}, and its connection is {'closed' if on_tcp.closed_at else 'open'}")
