package org.tidewater.ledger.relay;

import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Leg;

/** A child ledger in one tree: its link, its omnibus, and how much it has open. */
final class Child implements Holder {
  final Link link;
  final Account omnibus;

  /** The id of that. */
  final int account;

  private final int code;
  int expects;
  int locks;

  /** How many EXPECTs it was last advised to keep to. */
  int allowance = Message.Allowance.UNLIMITED;

  /** How many of its records were passed on to this ledger's parent. */
  int withParent;

  Child(Link link, Account omnibus) {
    this.link = link;
    this.omnibus = omnibus;
    this.account = omnibus.id();
    this.code = HolderCode.of(link.neighbour());
  }

  @Override
  public ResolvedLeg stake(Leg leg) {
    return ResolvedLeg.of(omnibus, leg);
  }

  @Override
  public int slot() {
    return link.number();
  }

  @Override
  public int code() {
    return code;
  }
}
