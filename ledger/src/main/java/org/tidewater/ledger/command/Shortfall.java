package org.tidewater.ledger.command;

/**
 * What the first account lacks, of those that cannot pay their share of an instruction.
 *
 * @param lacks its share, less what it has that is not locked
 * @param accounts how many of the instruction's accounts lack something, this one among them
 */
public record Shortfall(AccountPath account, long lacks, int accounts) {}
