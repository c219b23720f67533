#!/usr/bin/env python3
"""IS10, IS11: a semt.017 states each delivery's own amount. No fault; `limits.keepMillis` is 5 s in place of a day.

f1 sells 10 and f2 sells 90 in one block, and f1 is the cash account of both. Once the trade is no longer kept, the same statement says
that f1 delivered 10 against the whole block's cash. In the control each fund has its own cash account."""

import json
import os
import subprocess
import time

import kit

LEDGERS = ("csd", "reserve", "alder")


class Forgetful(kit.Net):
    children: list[subprocess.Popen[bytes]] = []

    def start(self, release: str | None = None) -> None:
        kit.need(subprocess.run("ip -o link | grep -qv ': lo:'", shell=True).returncode == 1, "run this under `isolated`")
        self.write("ledgers.csv", kit.SHAPE.replace("birch,institution,csd,reserve\n", ""))
        self.must("provision", "--network", "ledgers.csv", "--dir", self.dir, "--host-cores", 1, "--host-memory", 4,
                  "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", quiet=True)
        for file in [*self.dir.glob("keepers/*/keeper.json"), *self.dir.glob("nodes/*/node.json")]:
            if file.stem == "node":
                settings = json.loads(file.read_text())
                settings["limits"]["keepMillis"] = 5000
                file.write_text(json.dumps(settings))
            self.children.append(subprocess.Popen([self.release / "bin/tidewater", file.stem, "--config", file], stdout=subprocess.DEVNULL,
                                                  stderr=subprocess.DEVNULL, env=os.environ | {"TIDEWATER_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}))
        kit.need(kit.within(120, lambda: all(self.call(name, "health")[0] == 200 for name in LEDGERS), 1), "it did not start")

    def stop(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()
        super().stop()


def case(net: kit.Net, control: bool) -> kit.Verdict:
    def settle(first: dict[str, object], ledger: str, second: dict[str, object], terms: dict[str, object]) -> None:
        terms = terms | {"deadline": kit.ahead(25)}
        ticket = net.get("alder", "instructions", terms | first)["ticket"]
        net.get(ledger, "instructions", terms | second | {"ticket": ticket})
        kit.need(net.outcome("alder", str((terms | first)["reference"])) == "settled", f"{terms} did not settle")

    for account in ("f1", "f2", "buyer"):
        net.get("alder", "accounts", {"account": account})
    for root, asset, account, key, terms in (("csd", kit.ISIN, "f1", "securities_account", {"isin": kit.ISIN, "quantity": "9000"}),
                                             ("reserve", "USD", "buyer", "cash_account", {"currency": "USD", "amount": "9000"})):
        net.get(root, "accounts", {"account": "stock"})
        net.get(root, "issues", {"reference": "made", "account": "stock", "asset": asset, "amount": "9000"})
        settle({"side": "receive", key: account}, root, {"side": "deliver", key: "stock"}, {"reference": "from-" + root, **terms})
    net.get("alder", "moves", {"reference": "share", "from": "f1", "to": "f2", "asset": kit.ISIN, "amount": "90"})
    cash: dict[str, object] = {"cash_allocations": [{"account": "f1", "amount": "100.00"}, {"account": "f2", "amount": "900.00"}]} if control else {"cash_account": "f1"}
    settle({"reference": "block", "side": "deliver",
            "securities_allocations": [{"account": "f1", "amount": "10"}, {"account": "f2", "amount": "90"}]} | cash,
           "alder", {"reference": "purchase", "side": "receive", "securities_account": "buyer"},
           {"isin": kit.ISIN, "quantity": "100", "currency": "USD", "amount": "1000.00", "internal": 0})
    time.sleep(2)
    query = f"statement?format=semt017&to={kit.ahead(0)}"

    def amounts() -> dict[str | None, str | None]:
        return {part.findtext("SfkpgAcct/Id"): entry.findtext("TxDtls/PstngAmt/Amt") for page in kit.messages(net.get("alder", query))
                for part in page.root.iter("SubAcctDtls") for entry in part.iter("Tx") if entry.findtext("AcctOwnrTxId") == "block"}

    def forgotten() -> bool:
        net.get("alder", "moves", {"reference": f"tick-{time.time()}", "from": "buyer", "to": "f2", "asset": "USD", "amount": "0.01"})
        return net.ask("alder", "instructions/block")[0] == 404

    before = amounts()
    kit.need(before == {"f1": "100.00", "f2": "900.00"}, f"the first statement has {before}")
    kit.need(kit.within(120, forgotten, 1), "the trade is still kept")
    after = amounts()
    return any(amount not in (None, before[fund]) for fund, amount in after.items()), f"PstngAmt was {before}, and for the same period is now {after}"


kit.main(case, kind=Forgetful)
