package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/**
 * What a spare core has worked out about a trade or a transfer before it is applied. Each part is
 * what the ledger would work out itself. One that rests on the books names what it rests on, and is
 * used only if that is still so, so replicas that have none get the same results.
 *
 * @param stored its reference and order, as the archive keeps them
 * @param code of its holder, in seals
 * @param referenceKey under which the archive would index its reference; likewise {@code hashKey}
 * @param lackedBy the state of the archive's older indexes in which they lack both keys, or null
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
public record Foresight(
    byte[] stored,
    int code,
    long referenceKey,
    long hashKey,
    @Nullable Object lackedBy,
    @Nullable Guess guess) {
  /**
   * Of a side by name with a common id.
   *
   * @param name the digest of its counterparty's name
   * @param pair the number that this name had, which serves only for looking ahead
   * @param key the pair's, from which {@code secret} follows
   */
  public record Guess(
      MatchTerms terms, Secret name, int pair, Secret key, Secret secret, HashLock hash) {}

  public static @Nullable Guess guessOf(Command.Instruct request) {
    Foresight foresight = request.logged().foresight();
    return foresight == null ? null : foresight.guess;
  }
}
