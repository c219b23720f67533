#!/usr/bin/env python3
"""The depository is rebuilt without a child, which it excuses. The child returns and is heard. Does `next-step` say that nothing is
left while that child cannot trade? (EP1)

In the control the child is there for the rebuild.
"""
import signal

import kit
from kit import need


def case(net: kit.Net, control: bool) -> tuple[object, str]:
    backup = net.backup("csd")
    net.sell("alder", "birch", "t1")
    if not control:
        net.kill("birch", number=signal.SIGSTOP)
    net.restore("csd", backup)
    net.start_replicas("csd")
    for _ in range(4):
        rebuilt = net.rebuild("csd", 15)
        if rebuilt.returncode == 0:
            break
        if not control and "waits to hear from birch." in rebuilt.stdout:
            net.do("excuse", "--ledger", "csd", "--child", "birch")
    need(rebuilt.returncode == 0, "rebuild failed")
    net.kill("birch", number=signal.SIGCONT)
    need(kit.within(40, lambda: not net.must("csd", "suspense")["unheard"]), "birch was not heard")
    net.resume("csd")
    net.do("clear-alarms", "--ledger", "csd")
    advice = kit.within(30, lambda: (ran := net.cli("next-step", "--ledger", "csd")).returncode == 0 and ran.stdout)
    sale = kit.trade("t2", "deliver", kit.ahead(25))
    net.must("birch", "instructions", {**sale, "side": "receive", "ticket": net.must("alder", "instructions", sale)["ticket"]})
    status = net.outcome("birch", "t2", 40)
    return advice and status != "settled", f"next-step says: {advice} A funded trade of that child is then {status}"


kit.main(case)
