#!/usr/bin/env python3
"""IS8, D1: an incomplete pool expires at D, which for a dated message is the calendar's cut-off. There is no fault.

The market closes at 18:00 in Los Angeles. The first message of a pool for tomorrow comes today, beside a sale that is not pooled. To spare
the wait, the whole network is restarted under libfaketime at 00:10 UTC, when that day still has an hour or two to run. The last message then
comes. In the control the network restarts at 23:30 UTC."""

import glob
import time
from datetime import datetime, timedelta, timezone

import kit


def case(net: kit.Net, control: bool) -> kit.Verdict:
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    kit.need(libraries, "libfaketime is not installed")
    for fund in ("f1", "f2"):
        net.fund("alder", fund, shares=100)
    net.must("calendar", "--ledger", "csd", "--zone", "America/Los_Angeles", "--weekdays", "mon,tue,wed,thu,fri,sat,sun",
             "--opens", "07:00", "--cut-off", "18:00", "--free-cut-off", "18:00")
    kit.need(kit.within(20, lambda: "Los_Angeles" in str(net.get("alder", "calendar"))), "alder should learn the calendar")
    day = kit.ahead(86400)[:10]
    pool = [kit.sese023(f"S-{n}", "DELI", 10, "100.00", None, f"f{n}", pool=("BLOCK", 2), day=day, notes="") for n in (1, 2)]
    net.send("alder", pool[0], kit.sese023("PLAIN", "DELI", 10, "100.00", None, "f1", day=day, notes=""))
    kit.say({name: net.state("alder", name)["waiting"]["expires_at"] for name in ("S-1", "PLAIN")})

    net.must("down", quiet=True)
    then = datetime.fromisoformat(day).replace(tzinfo=timezone.utc) + timedelta(days=1, minutes=-30 if control else 10)
    net.env = {"LD_PRELOAD": libraries[0], "FAKETIME": f"+{int(then.timestamp() - time.time())}", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
               "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    net.must("up", quiet=True)
    net.fund("alder", "probe", shares=1)
    kit.need(kit.within(60, lambda: net.state("alder", "PLAIN").get("waiting", {}).get("millis_left", 10**9) < 3 * 3600_000),
             "the ledger's time should be the evening of that day")
    first, plain = (net.state("alder", name)["status"] for name in ("S-1", "PLAIN"))
    last = net.send("alder", pool[1])[0].status()
    for advice in kit.messages(net.get("alder", "advices?after=0")):
        kit.say(f"advice: {advice}")
    return first == "expired" or last.startswith("Rjctd"), f"at {then:%H:%M} UTC the plain sale is {plain}, the pool's first message is {first}, and its last gets {last}"


kit.main(case)
