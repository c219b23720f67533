package org.tidewater.ledger.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.rebuild.Searches;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.seal.PartKey;
import org.tidewater.ledger.suspense.Suspense;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.Message.Seek.Knows;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;

/** Finds what an instruction had settled in books that were lost, in suspense here or above. */
public record Traces(
    Context context,
    Archive archive,
    InstructionTable table,
    Naming naming,
    Suspense suspense,
    Searches searches) {

  /** What there is of an instruction under a hash. */
  sealed interface Trace {
    HashLock hash();
  }

  /**
   * Legs that fit it.
   *
   * @param isWhole false if one is missing, which may be in a parent's suspense
   * @param isItsOwn false if another instruction may have had its ticket or its guess
   * @param hasCode whether a neighbour has kept the code of the instruction that locked
   * @param isPart whether they are those of a part, which was found by its mark
   */
  record Legs(
      HashLock hash,
      List<Settlement> legs,
      boolean isWhole,
      boolean isItsOwn,
      boolean hasCode,
      boolean isPart)
      implements Trace {
    boolean mayBeAnothers() {
      return !isItsOwn && !hasCode;
    }
  }

  /** Its reference has settled with other terms. */
  record OtherVersion(HashLock hash) implements Trace {}

  /** It settled after a later reallocation than its own, and those legs are in suspense. */
  record OtherAccounts(HashLock hash) implements Trace {}

  /**
   * Its ticket or its guess has settled, for another instruction.
   *
   * @param isClaimed false if that one has yet to take its legs
   */
  record Taken(HashLock hash, boolean isClaimed) implements Trace {}

  /** A neighbour has been asked about this hash, and has yet to answer. */
  record Sought(HashLock hash) implements Trace {}

  /** Looks here, and asks the parents if they may have more. Null if it did not settle. */
  @Nullable Trace seek(OldRequest old) {
    Trace here = findHere(old);
    if (isAll(here, old)) {
      return here;
    }
    Legs own = here instanceof Legs found && found.isItsOwn() ? found : null;
    List<Message.Seek> unanswered =
        seeksOf(old, own).stream().filter(seek -> !searches.seek(seek)).toList();
    return unanswered.isEmpty() ? here : new Sought(unanswered.getFirst().hash());
  }

  /** Whether no parent's answer could add to what is here. */
  boolean isAll(@Nullable Trace here, OldRequest old) {
    return !searches.areNeeded()
        || switch (here) {
          case null -> false;
          case Legs found -> found.isWhole() && (found.isItsOwn() || old.hash() != null);
          case OtherVersion _, OtherAccounts _ -> true;
          case Taken _, Sought _ -> old.hash() != null;
        };
  }

  /** It needs their answers no more. */
  void forgetSeeks(OldRequest old) {
    seeksOf(old, null).forEach(searches::forget);
  }

  @Nullable Trace findHere(OldRequest old) {
    if (old.isPart()) {
      return partHere(old);
    } else if (old.hash() != null) {
      Trace found = under(old.hash(), old, old.ownsItsHash());
      found = found != null ? found : partHere(old.firstPart());
      return found == null && old.order().holdsSecret() && old.own() == null
          ? otherVersion(old, old.hash())
          : found;
    }
    HashLock offer = offerOf(old);
    return Stream.of(
            suspense.marks().withVersionOf(Mark.of(offer, 0)).map(hash -> under(hash, old, true)),
            Stream.of(partHere(old.firstPart()), otherVersion(old, offer)),
            naming.guessOf(old.order()).map(hash -> under(hash, old, false)),
            Stream.of(old.code(), old.firstCode())
                .flatMap(suspense.marks()::paidBy)
                .map(hash -> byCode(hash, old)))
        .<Trace>flatMap(traces -> traces.filter(Objects::nonNull))
        .findFirst()
        .orElse(null);
  }

  /** No block goes in parts, so one that has a part had other accounts by then. */
  private @Nullable Trace partHere(@Nullable OldRequest part) {
    if (part == null) {
      return null;
    }
    return suspense
        .marks()
        .withVersionOf(Mark.of(offerOf(part), 0))
        .map(hash -> under(hash, part, true))
        .filter(Objects::nonNull)
        .map(found ->
            part.isBlock() && found instanceof Legs ? new OtherVersion(found.hash()) : found)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Trace under(HashLock hash, OldRequest old, boolean ownsHash) {
    if (!ownsHash && isTaken(hash, old.order().holdsSecret())) {
      return new Taken(hash, true);
    }
    List<Settlement> legs =
        suspense.legsUnder(hash).stream().filter(old::lacks).distinct().toList();
    if (legs.isEmpty()) {
      return null;
    }
    // A root takes each cut-off once, so that attempt was nobody else's.
    boolean isItsOwn =
        ownsHash
            || legs.getFirst().attempt().cutoff().equals(old.lastCutoff())
            || areAllocatedTo(old, legs);
    OptionalInt reallocation =
        legs.stream()
            .map(suspense::payerOf)
            .filter(payer -> payer != HolderCode.OWN)
            .mapToInt(payer -> HolderCode.reallocationOf(payer, old.firstCode()))
            .findFirst();
    if (!isItsOwn && reallocation.orElse(0) < 0) {
      return new Taken(hash, false);
    } else if (reallocation.orElse(0) > old.order().reallocation()
        && legs.stream().anyMatch(this::isInSuspense)) {
      return new OtherAccounts(hash);
    }
    long sides = legs.stream().map(Settlement::direction).distinct().count();
    return new Legs(
        hash,
        legs,
        sides == old.lacking().size(),
        isItsOwn,
        reallocation.isPresent(),
        old.isPart());
  }

  /** Two instructions may share one account, so it takes all the legs to tell them apart. */
  private boolean areAllocatedTo(OldRequest old, List<Settlement> legs) {
    List<Settlement> allocated =
        legs.stream().filter(leg -> suspense.allocatedTo(leg) != null).toList();
    return allocated.stream().map(Settlement::direction).distinct().count() == old.lacking().size()
        && allocated.stream()
            .allMatch(leg -> old.books(leg.direction(), requireNonNull(suspense.allocatedTo(leg))));
  }

  /**
   * Its reference has settled just these legs, under a hash that it cannot work out: a guess with
   * another deadline, or a match whose seller left out its mark. A code is short and covers no
   * account, so the legs are its own only once an operator has allocated them to it.
   */
  private @Nullable Trace byCode(HashLock hash, OldRequest old) {
    if (under(hash, old, false) instanceof Legs found && found.isWhole() && isRecent(hash)) {
      return found.isItsOwn() ? found : new OtherVersion(hash);
    }
    return null;
  }

  /** Whether it may be an unclaimed trade, sent again with another reference or deadline. */
  boolean looksUnclaimed(OldRequest old) {
    return old.hash() == null
        && old.order().kind() == Kind.TRADE
        && old.lacking().entrySet().stream()
            .anyMatch(leg -> suspense.hasUnclaimedTrade(leg.getKey(), leg.getValue()));
  }

  private boolean isTaken(HashLock hash, boolean holdsSecret) {
    return archive.hasSettled(hash, holdsSecret)
        || table.firstPlayer(hash, holdsSecret, InstructionRow::hasBookedALeg) != null;
  }

  /** {@code own} is the hash under which its present terms would have left their mark. */
  private @Nullable Trace otherVersion(OldRequest old, HashLock own) {
    return settledUnder(old.client(), old.reference())
        .filter(hash -> !hash.equals(own) && !isLaterPartOf(old, hash))
        .findFirst()
        .map(OtherVersion::new)
        .orElse(null);
  }

  /** The first part may be at a parent still. */
  private boolean isLaterPartOf(OldRequest old, HashLock hash) {
    return old.firstPart() != null
        && IntStream.range(1, PartRule.MOST_PARTS)
            .mapToObj(part -> Mark.of(offerOfPart(old, part), 0))
            .flatMap(suspense.marks()::withVersionOf)
            .anyMatch(hash::equals);
  }

  Stream<HashLock> settledUnder(ClientId client, Reference reference) {
    if (!context.seals().hasKey()) {
      return Stream.empty();
    }
    long digest = context.seals().digest(client, reference, context.hasher());
    return suspense.marks().withReferenceOf(new Mark(0, digest)).filter(this::isRecent);
  }

  /** What an operator has allocated keeps its reference for as long as an outcome would. */
  boolean isRecent(HashLock hash) {
    long sinceMillis = context.nowMillis() - context.limits().keepMillis();
    return suspense.legsUnder(hash).stream()
        .anyMatch(leg -> isInSuspense(leg) || leg.attempt().cutoff().epochMillis() > sinceMillis);
  }

  boolean isInSuspense(Settlement leg) {
    return suspense.find(leg.attempt().hash(), leg.direction(), leg.leg()) != null;
  }

  HashLock offerOf(OldRequest old) {
    return old.isPart()
        ? offerOfPart(old, old.part())
        : context.hasher().hash(Mark.stem(requireNonNull(old.own())));
  }

  private HashLock offerOfPart(OldRequest old, int part) {
    return PartKey.offerOf(
        requireNonNull(old.own()), old.order().holdsSecret(), part, context.hasher());
  }

  /** The versions of the marks that news of an offer, or of the legs under a hash, is about. */
  List<Long> versionsOf(HashLock hash) {
    return Stream.concat(
            Stream.of(Mark.of(hash, 0)),
            suspense.legsUnder(hash).stream().map(suspense.marks()::markIn))
        .map(Mark::version)
        .distinct()
        .toList();
  }

  /** That of the mark by which a row seeks a part, or would, if it seeks one that way. */
  Optional<Long> versionOfNextPart(InstructionRow row) {
    boolean seeksOne =
        row.isByName()
            && row.kind() == Kind.TRADE
            && !(row.isInParts() && row.division().isAgreed());
    if (!seeksOne) {
      return Optional.empty();
    }
    int part = Math.max(0, OldRequest.partOf(row));
    HashLock offer = PartKey.offerOf(row.ownSecret(), row.holdsSecret(), part, context.hasher());
    return Optional.of(Mark.of(offer, 0).version());
  }

  /** Rule 5: parts settle in order, so it seeks each only once it has the one before. */
  private List<Message.Seek> seeksOf(OldRequest old, @Nullable Legs half) {
    OldRequest part = old.isPart() ? old : old.firstPart();
    if (part == null || (half != null && !half.isPart())) {
      return seeksOfWhole(old, half);
    }
    if (half != null) {
      return seeksOfHalfAPart(part, half);
    }
    Stream<Message.Seek> ofPart = seeks(part, offerOf(part), _ -> Knows.OFFER);
    return (old.isPart() ? ofPart : Stream.concat(seeksOfWhole(old, null).stream(), ofPart))
        .toList();
  }

  /** A root that has lost the other leg learns its amount only from those who seek it by hash. */
  private static List<Message.Seek> seeksOfHalfAPart(OldRequest part, Legs half) {
    OldRequest sized = part.sizedBy(half.legs().getFirst().leg());
    Function<Direction, Knows> knows =
        direction ->
            sized == null || sized.mayPayAnotherAmount(direction)
                ? Knows.HASH
                : Knows.HASH_AND_AMOUNT;
    return seeks(requireNonNullElse(sized, part), half.hash(), knows).toList();
  }

  /** One by name that has no match may have settled by its guess, or through its offer. */
  private List<Message.Seek> seeksOfWhole(OldRequest old, @Nullable Legs half) {
    if (old.hash() != null) {
      return seeks(old, old.hash(), _ -> Knows.HASH_AND_AMOUNT).toList();
    }
    List<HashLock> guesses = naming.guessOf(old.order()).toList();
    if (half != null) {
      Function<Direction, Knows> knows =
          direction ->
              old.mayPayAnotherAmount(direction) && !guesses.contains(half.hash())
                  ? Knows.HASH
                  : Knows.HASH_AND_AMOUNT;
      return seeks(old, half.hash(), knows).toList();
    }
    return Stream.concat(
            guesses.stream()
                .filter(guess -> !isTaken(guess, old.order().holdsSecret()))
                .flatMap(guess -> seeks(old, guess, _ -> Knows.HASH_AND_AMOUNT)),
            seeks(old, offerOf(old), _ -> Knows.OFFER))
        .toList();
  }

  private static Stream<Message.Seek> seeks(
      OldRequest old, HashLock hash, Function<Direction, Knows> knows) {
    return old.lacking().entrySet().stream()
        .map(leg ->
            new Message.Seek(
                hash,
                leg.getKey(),
                leg.getValue(),
                old.order().scope(),
                /* isPatient= */ true,
                knows.apply(leg.getKey())));
  }
}
