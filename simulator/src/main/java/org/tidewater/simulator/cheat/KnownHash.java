package org.tidewater.simulator.cheat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;

/** What a cheater knows about one hash. */
final class KnownHash {
  private final HashLock hash;
  private final List<Terms> terms = new ArrayList<>();
  private @Nullable Cutoff cutoff;
  private @Nullable Secret secret;
  private Tag tag = Tag.NONE;

  KnownHash(HashLock hash) {
    this.hash = hash;
  }

  /** The hash that a message is about. A watermark is about none. */
  static Optional<HashLock> hashOf(Message message) {
    return switch (message) {
      case Message.Expect m -> Optional.of(m.hash());
      case Message.Wanted m -> Optional.of(m.hash());
      case Message.Unwanted m -> Optional.of(m.hash());
      case Message.Withdraw m -> Optional.of(m.hash());
      case Message.Gone m -> Optional.of(m.hash());
      default -> attemptOf(message).map(Attempt::hash);
    };
  }

  private static Optional<Attempt> attemptOf(Message message) {
    return switch (message) {
      case Message.Ready m -> Optional.of(m.attempt());
      case Message.Lock m -> Optional.of(m.attempt());
      case Message.Locked m -> Optional.of(m.attempt());
      case Message.Matched m -> Optional.of(m.attempt());
      case Message.Claim m -> Optional.of(m.attempt());
      case Message.Decided m -> Optional.of(m.attempt());
      case Message.Settled m -> Optional.of(m.attempt());
      case Message.Refunded m -> Optional.of(m.attempt());
      case Message.Decline m -> Optional.of(m.attempt());
      default -> Optional.empty();
    };
  }

  void learn(Message message) {
    attemptOf(message).ifPresent(attempt -> cutoff = attempt.cutoff());
    switch (message) {
      case Message.Expect m -> learn(m.terms());
      case Message.Lock m -> learn(m.terms());
      case Message.Claim m -> learn(m.secret());
      case Message.Settled m -> learn(m.secret());
      default -> {}
    }
  }

  void learn(Terms known) {
    terms.add(known);
  }

  void learn(Secret known) {
    secret = known;
  }

  /** Only from a message on the cheater's own links: a bid is safe only while its tag is secret. */
  void learnTag(Message message) {
    switch (message) {
      case Message.Expect m when m.tag().isPresent() -> learn(m.tag());
      case Message.Lock m when m.tag().isPresent() -> learn(m.tag());
      default -> {}
    }
  }

  void learn(Tag known) {
    tag = known;
  }

  Tag tag() {
    return tag;
  }

  HashLock hash() {
    return hash;
  }

  List<Terms> terms(Tree tree) {
    return terms.stream().filter(known -> known.tree() == tree).toList();
  }

  Optional<Cutoff> cutoff() {
    return Optional.ofNullable(cutoff);
  }

  Optional<Secret> secret() {
    return Optional.ofNullable(secret);
  }
}
