package org.tidewater.ledger.command;

/** The requests that issue, revoke and use credentials. */
public sealed interface Access extends Command.Request {
  /**
   * Issuing an equal grant again changes nothing, even once it has been revoked. What the sender
   * did not give, the server chose, and may choose otherwise for another copy.
   */
  record Issue(Grant grant, boolean clientGiven, boolean tokenGiven) implements Access {
    public Issue(Grant grant) {
      this(grant, true, true);
    }
  }

  /**
   * Ends a credential for good. Its name may then be given to another.
   *
   * @param issuedMillis says which credential of that name, so that a late copy spares the next
   */
  record Revoke(CredentialName name, long issuedMillis) implements Access {
    public static final long WHICHEVER = -1;

    public Revoke(CredentialName name) {
      this(name, WHICHEVER);
    }
  }

  /**
   * A request made with an issued credential. The ledger judges it at its place in the log, so no
   * replica that is behind can act for a credential that has been revoked.
   *
   * @param tokenMark tells the signer from any later credential of its name
   */
  record Signed(CredentialName signer, long tokenMark, Command.Request request) implements Access {
    public Signed(Grant signer, Command.Request request) {
      this(signer.name(), signer.tokenMark(), request);
    }

    public Signed {
      if (request instanceof Signed
          || request instanceof FromFile
          || request instanceof Command.InEpoch) {
        throw new IllegalArgumentException("a request is signed once");
      }
    }
  }

  /** A request made with a credential from a server's own file, which that server has checked. */
  record FromFile(ClientId client, Rights rights, Command.Request request) implements Access {}

  /** The request itself, whoever signed it and in whichever epoch. */
  static Command.Request unsigned(Command.Request request) {
    return switch (request) {
      case Command.InEpoch sent -> unsigned(sent.request());
      case Signed signed -> signed.request();
      case FromFile sent -> sent.request();
      default -> request;
    };
  }
}
