"""The nodes and phones of dualstack_kit.py in hook mode, with the cloud of fence_kit.py."""

from . import dualstack_kit as d
from . import fence_kit


def hooked(s: d.Net, **addresses: object) -> None:
    """Call it before the nodes start. A setting of None is left out."""
    (s.folder / "hook").write_text(fence_kit.HOOK)
    (s.folder / "hook").chmod(0o755)
    s.run("phones", "ip neigh add 10.97.1.253 lladdr 02:00:00:00:01:fd dev eth1")
    s.run("phones", "ip route add 203.0.113.0/24 via 10.97.1.253")
    for node in s.servers:
        hook = [str(s.folder / "hook"), s.prefix + "phones", node, f"10.97.1.{s.number(node)}"]
        settings = s.files[node]["addresses"] | {"own": [f"203.0.113.{10 * s.number(node)}"], "hook": hook} | addresses
        s.files[node]["addresses"] = {name: value for name, value in settings.items() if value is not None}


def take_time(s: d.Net, seconds: float) -> None:
    """Sets how long the cloud takes to move an address."""
    for node in s.servers:
        (s.folder / f"{node}.delay").write_text(str(seconds))
