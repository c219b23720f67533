package org.tidewater.ledger;

/** Nor does it if its testimony is booked as it comes. */
class RebuildLiarsInStepTest extends RebuildLiarsTest {
  RebuildLiarsInStepTest() {
    booksLiesInStep = true;
  }
}
