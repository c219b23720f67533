package org.tidewater.ledger.view;

/**
 * How many instructions from before a loss have no outcome yet.
 *
 * @param ending those that wait for an attempt's end, or for a neighbour's word
 * @param unclaimed those that fit a settlement in suspense, and wait for a claim
 */
public record OldInstructions(int ending, int unclaimed) {}
