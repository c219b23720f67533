package org.tidewater.api.operator;

import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One state of a {@link Card}, as the folder that signed it knew things.
 *
 * @param authorities the CA certificates that now count, as Base64 of their DER
 * @param revoked serial numbers of certificates, in lower-case hexadecimal
 * @param signature Base64, over {@link #signedBytes}, by an authority of the edition before
 */
public record Edition(
    int number,
    List<String> authorities,
    List<Move> moves,
    List<String> revoked,
    String signature) {
  private static final int MAX_AUTHORITIES = 4;
  private static final int MAX_MOVES = 256;
  private static final int MAX_REVOKED = 512;

  /**
   * A host that another machine has taken over.
   *
   * @param edition its rank: of two moves of one host, the higher holds
   */
  public record Move(String host, String address, int edition) {
    /** Whether it was issued before this move, or from a folder that had missed it. */
    public boolean shutsOut(X509Certificate certificate) {
      return edition > Certificates.placed(certificate);
    }
  }

  public Edition {
    authorities = List.copyOf(authorities);
    moves = List.copyOf(moves);
    revoked = List.copyOf(revoked);
    if (authorities.isEmpty() || authorities.size() > MAX_AUTHORITIES) {
      throw new IllegalArgumentException(
          "a card has 1 to " + MAX_AUTHORITIES + " authorities; retire the old ones");
    }
    if (moves.size() > MAX_MOVES) {
      throw new IllegalArgumentException("a card moves at most " + MAX_MOVES + " hosts");
    }
    if (revoked.size() > MAX_REVOKED) {
      throw new IllegalArgumentException(
          "a card revokes at most " + MAX_REVOKED + " certificates; change the authority instead");
    }
  }

  public Optional<Move> moveOf(String host) {
    return moves.stream().filter(move -> move.host().equals(host)).findFirst();
  }

  public boolean isSignedBy(List<X509Certificate> signers, String operator) {
    byte[] signed = signedBytes(operator);
    return signers.stream().anyMatch(signer -> Certificates.verifies(signer, signed, signature));
  }

  /** Whether it shuts out every certificate and machine that the other does. */
  public boolean covers(Edition other) {
    return Set.copyOf(revoked).containsAll(other.revoked)
        && other.moves.stream().allMatch(this::keeps);
  }

  /** Whether it has that move, or a later one of the same host. */
  boolean keeps(Move move) {
    return moveOf(move.host)
        .filter(own -> own.equals(move) || own.edition > move.edition)
        .isPresent();
  }

  /**
   * Starts with a label, so that no other thing that an authority signs can pass for an edition.
   */
  public byte[] signedBytes(String operator) {
    return new ByteWriter()
        .writeString("tidewater card")
        .writeByte(PublicFiles.VERSION)
        .writeString(operator)
        .writeInt(number)
        .writeList(authorities, (authority, out) -> out.writeString(authority))
        .writeList(
            moves,
            (move, out) ->
                out.writeString(move.host).writeString(move.address).writeInt(move.edition))
        .writeList(revoked, (serial, out) -> out.writeString(serial))
        .toArray();
  }

  public Edition signed(String signature) {
    return new Edition(number, authorities, moves, revoked, signature);
  }
}
