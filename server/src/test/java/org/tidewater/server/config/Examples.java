package org.tidewater.server.config;

/** A configuration file as an operator would write it. Later releases must still read it. */
public final class Examples {
  /** The first replica of the custodian harbor, which is under meridian and above alder. */
  public static final String CUSTODIAN =
      """
      {
        "version": 1,
        "operator": "harbor",
        "certificate": "node.crt",
        "privateKey": "node.key",
        "credentials": "credentials.json",
        "dataDirectory": "data",
        "operators": {
          "harbor": {"authority": "harbor.crt", "hosts":
            {"harbor-0": "h0.example:7400", "harbor-1": "h1.example:7400", "harbor-2": "[::1]:7400"}},
          "meridian": {"authority": "meridian.crt", "hosts":
            {"meridian-0": "m0.example:1", "meridian-1": "m1.example:1", "meridian-2": "m2.example:1"}},
          "alder": {"authority": "alder.crt", "hosts":
            {"alder-0": "a0.example:1", "alder-1": "a1.example:1", "alder-2": "a2.example:1"}}
        },
        "loops": [{
          "host": "harbor-0", "peerListen": "127.0.0.1:7400", "apiListen": "127.0.0.1:7401",
          "ledgers": [{
            "name": "harbor",
            "role": "custodian",
            "securities": {"parent": "meridian", "depth": 2, "children": ["alder"]},
            "replicas": ["harbor-0", "harbor-1", "harbor-2"],
            "neighbours": {
              "meridian": ["meridian-0", "meridian-1", "meridian-2"],
              "alder": ["alder-0", "alder-1", "alder-2"]
            }
          }]
        }],
        "ladder": {"hopMillis": 300}
      }
      """;

  private Examples() {}
}
