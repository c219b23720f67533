"""Work that only 0.6.0 and later can leave open: a trade in parts, a pool, changes and a dividend."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from calls import keeps, require, run
from local_network import ACCOUNT, await_that, call

# Of its own, so that the dividend pays no account that the other checks count.
ISIN = "XS0000000025"
SHARES = {"own/thin": 70, "own/late": 10, "own/a": 3, "own/b": 4, "own/spare": 913}
BUYER = "own/buyer"
ACTION = "div-1"

Json = dict[str, Any]


def terms(reference: str, side: str, account: str, quantity: int, **more: object) -> Json:
    deadline = (datetime.now(UTC) + timedelta(hours=2)).isoformat(timespec="seconds")
    return {"reference": reference, "side": side, "securities_account": account, "isin": ISIN, "quantity": str(quantity), "deadline": deadline, **more}


def trade(reference: str, seller: str | None, quantity: int, hold: bool = False, **more: object) -> None:
    both = {"currency": "USD", "amount": f"{quantity}.00", "by_name": True, "common_id": reference, **more}
    if seller:
        call("birch", "instructions", terms(reference, "deliver", seller, quantity, counterparty="alder", hold=hold, **both))
    call("alder", "instructions", terms(reference, "receive", BUYER, quantity, counterparty="birch", **both))


def state(reference: str) -> Json:
    return call("birch", f"instructions/{reference}")


def await_settled(reference: str) -> None:
    await_that(f"{reference} settled", lambda: state(reference)["status"] == "settled", lambda: state(reference))


def move(ledger: str, source: str, to: str, asset: str, amount: int) -> None:
    call(ledger, "moves", {"reference": f"fund {to} {asset} {amount}", "from": source, "to": to, "asset": asset, "amount": str(amount)})


def send_pooled(release: Path | str, account: str, number: int, day: str) -> None:
    Path("pooled.xml").write_text(f"""<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr><TxId>P-{number}</TxId>
<SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>pool</CmonId></SttlmTpAndAddtlParams>
<NbCounts><TtlNb><CurInstrNb>{number}</CurInstrNb><TtlOfLkdInstrs>2</TtlOfLkdInstrs></TtlNb></NbCounts>
<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos><Ref><PoolId>pool</PoolId></Ref></Lnkgs>
<TradDtls><SttlmDt><Dt><Dt>{day}</Dt></Dt></SttlmDt></TradDtls><FinInstrmId><ISIN>{ISIN}</ISIN></FinInstrmId>
<QtyAndAcctDtls><SttlmQty><Qty><Unit>{SHARES[account]}</Unit></Qty></SttlmQty><SfkpgAcct><Id>{account}</Id></SfkpgAcct></QtyAndAcctDtls>
<SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
<RcvgSttlmPties><Pty1><Id><NmAndAdr><Nm>alder</Nm></NmAndAdr></Id></Pty1></RcvgSttlmPties>
<SttlmAmt><Amt Ccy="USD">{SHARES[account]}.00</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt></SctiesSttlmTxInstr></Document>""")
    run(release, "instruct", "pooled.xml", "--by-name", "--ledger", "birch")


def action(ledger: str) -> Json:
    return next(iter(call(ledger, "corporate-actions")["actions"]), {})


def fund(release: Path | str) -> None:
    run(release, "open", "--ledger", "csd", "own/issuer")
    run(release, "open", "--ledger", "birch", "paying-agent", *SHARES)
    run(release, "open", "--ledger", "alder", BUYER)
    call("csd", "issues", {"reference": "own-issue", "account": "own/issuer", "asset": ISIN, "amount": "1000"})
    ticket = call("birch", "instructions", terms("own", "receive", "own/spare", 1000))["ticket"]
    call("csd", "instructions", terms("own", "deliver", "own/issuer", 1000, ticket=ticket) | {"deadline": state("own")["instruction"]["deadline"]})
    await_settled("own")
    for account, shares in SHARES.items():
        if account != "own/spare":
            move("birch", "own/spare", account, ISIN, shares)
    move("birch", ACCOUNT, "paying-agent", "USD", 250)
    move("alder", ACCOUNT, BUYER, "USD", 117)


def leave_open(release: Path | str, day: str) -> None:
    fund(release)
    call("birch", "changes/start", {})
    for ledger in ("alder", "birch"):
        run(release, "partials", "--ledger", ledger, "--account", "own", "--on")
        run(release, "pause-policy", "--ledger", ledger, "--account", "own", "--set", "off")
    trade("parts", "own/thin", 100, least_part="20")
    await_that("three parts settled", lambda: len(state("parts").get("parts", {}).get("settled", [])) == 3)
    send_pooled(release, "own/a", 1, day)
    trade("late", "own/late", 10, hold=True)
    announcement = ["--isin", ISIN, "--currency", "USD", "--rate", "0.25", "--record-date", "25s", "--paying-ledger", "birch"]
    run(release, "corporate-action", "announce", ACTION, "--ledger", "csd", *announcement)
    await_that("the dividend was recorded", lambda: all(action(ledger).get("status") == "recorded" for ledger in ("alder", "birch")))
    run(release, "release", "late", "--ledger", "birch")
    await_settled("late")


def answers() -> Json:
    said = {f"{ledger} {path}": call(ledger, f"corporate-actions/{path}?id={ACTION}")[path] for ledger in ("alder", "birch") for path in ("entitlements", "claims")}
    require(all(said.values()), f"the dividend lacks holders or claims: {said}")
    return said | {"parts": state("parts")["parts"], "pooled": state("P-1")["instruction"]}


def cash(ledger: str, account: str) -> str:
    return next((total["balance"] for total in call(ledger, f"balances?account={account}")["totals"] if total["asset"] == "USD"), "0.00")


def finish(release: Path | str, day: str) -> None:
    move("birch", "own/spare", "own/thin", ISIN, 30)
    send_pooled(release, "own/b", 2, day)
    trade("pool", None, 7)
    for reference in ("parts", "pool"):
        await_settled(reference)
    pushed = lambda: {change["instruction"]["reference"] for change in call("birch", "changes?after=0&limit=1000")["changes"] if "instruction" in change}
    require("parts" in pushed(), "the changes have stopped")
    run(release, "corporate-action", "pay", ACTION, "--ledger", "csd", "--total", "250.00")
    # Nothing in alder's books is from before the record time, so they cannot show that they watched it pass.
    await_that("alder held its payout", lambda: action("alder").get("waits_for") == "confirmation", lambda: action("alder"))
    run(release, "corporate-action", "confirm", ACTION, "--ledger", "alder", succeeds=False)
    for waiting in call("alder", "approvals")["approvals"]:
        run(release, "approve", "--profile", "checker.json", waiting["id"])
    await_that("the dividend was paid", lambda: all(action(ledger)["status"] == "paid" for ledger in ("alder", "birch")), lambda: action("birch"))
    # Each has its sales, and 0.25 for each share that it held at the record time.
    expected = {("alder", BUYER): "15.00", ("birch", "own/thin"): "102.50", ("birch", "own/late"): "12.50", ("birch", "own/spare"): "228.25"}
    held = {place: cash(*place) for place in expected}
    require(keeps(expected, held), f"the accounts hold {held}")
