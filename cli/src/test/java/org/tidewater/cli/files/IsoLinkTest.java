package org.tidewater.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Matching;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.files.iso.Writer;
import org.tidewater.protocol.value.LedgerName;
import org.xml.sax.SAXException;

/** A back office's conversation with a running network. Every answer is held to its schema. */
@Timeout(300)
class IsoLinkTest {
  private static final String HOLD = "<HldInd><Ind>true</Ind></HldInd>";
  private static final String RELEASE = "<HldInd><Ind>false</Ind></HldInd>";

  @TempDir static Path folder;
  @AutoClose private static LiveNetwork live;
  private static LocalDate later;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    later = SettlementDay.of(Instant.now()).plusDays(3);
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
  }

  @Test
  void aHoldItsReleaseAndAPriorityAreCarriedOutInOrder() throws Exception {
    instruct(ALDER, sale("ordered", 11));

    List<Message> answers =
        send(
            modify("m-1", "ordered", HOLD),
            query("ordered"),
            modify("m-2", "ordered", "<Prty><Nmrc>0001</Nmrc></Prty>"),
            modify("m-3", "ordered", RELEASE),
            query("ordered"));

    assertThat(answers)
        .map(Message::status)
        .containsExactly("Cmpltd", "AckdAccptd", "Cmpltd", "Cmpltd", "AckdAccptd");
    assertThat(answers.get(0).at("ReqRef")).isEqualTo("m-1");
    assertThat(answers.get(1).at("SttlmSts//Cd/Cd")).isEqualTo("PREA");
    assertThat(answers.get(2).at("Prty/Nmrc")).isEqualTo("0001");
    assertThat(answers.get(4).at("SttlmSts//Cd/Cd")).isNotEmpty().isNotEqualTo("PREA");
    assertThat(stateOf(ALDER, "ordered").priority()).isEqualTo(3);
  }

  @Test
  void aCopyOfAReleaseLiftsNoLaterHoldEvenUnderAnotherLeader() throws Exception {
    instruct(ALDER, sale("copied", 12).hold(true));
    String release = modify("c-1", "copied", RELEASE);
    assertThat(send(release, release)).map(Message::status).containsExactly("Cmpltd", "Cmpltd");
    live.succeed("hold --ledger alder copied");
    NodeProcess leader =
        live.network().processesOf(ALDER).get(live.client(ALDER).status(false).join().leader());
    leader.kill();

    List<Message> answers = send(release, modify("c-1", "copied", HOLD));

    assertThat(answers).map(Message::status).containsExactly("Rjctd REFE", "Rjctd REFE");
    assertThat(stateOf(ALDER, "copied").held()).isTrue();
    assertThat(send(modify("c-2", "copied", RELEASE)))
        .map(Message::status)
        .containsExactly("Cmpltd");
    assertThat(stateOf(ALDER, "copied").held()).isFalse();
    leader.start();
    live.awaitWhole();
  }

  @Test
  void aCancelIsDoneAtOnceOrAwaitsTheCounterpartyOrComesTooLate() throws Exception {
    instruct(ALDER, sale("alone", 13));
    instruct(ALDER, sale("agreed", 14).hold(true));
    instruct(BIRCH, purchase("agreed", 14));
    instruct(ALDER, sale("gone", 15));
    instruct(BIRCH, purchase("gone", 15));
    LiveNetwork.await("it matches", () -> stateOf(ALDER, "agreed").matching() == Matching.MATCHED);
    awaitSettled(ALDER, "gone");

    List<Message> answers =
        send(
            cancel("alone"),
            cancel("alone"),
            cancel("agreed"),
            cancel("gone"),
            cancel("never"),
            modify("l-1", "gone", HOLD),
            modify("l-2", "alone", RELEASE),
            query("unheard-of"));

    assertThat(answers)
        .map(Message::status)
        .containsExactly(
            "Canc CANI",
            "Canc CANI",
            "PdgCxl CONF",
            "Dnd DSET",
            "Rjctd NRGN",
            "Dnd DSET",
            "Dnd DCAN",
            "Prtry QRJT");
    assertThat(answers.getFirst().at("SctiesSttlmTxId/TxId")).isEqualTo("alone");
    live.succeed("cancel --ledger birch agreed");
    LiveNetwork.await("it ends", () -> stateOf(ALDER, "agreed").status().isFinal());
    assertThat(send(cancel("agreed"))).map(Message::status).containsExactly("Canc CANI");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sese.020 | DELI            | RECE                                                   | NRGN | SctiesMvmntTp
          sese.020 | APMT            | FREE                                                   | NRGN | Pmt
          sese.020 | APMT            | SOON                                                   | OTHR | APMT or FREE
          sese.020 | </AcctOwnrTxId> | $0<SfkpgAcct><Id>other</Id></SfkpgAcct>                | SAFE | SfkpgAcct
          sese.020 | </AcctOwnrTxId> | $0<TxDtls><SttlmQty><Qty><Unit>5</Unit></Qty></SttlmQty></TxDtls> | NRGN | SttlmQty
          sese.020 | </AcctOwnrTxId> | $0<FxCxl><Ind>true</Ind></FxCxl>                       | OTHR | FxCxl
          sese.020 | <TxId>.*</TxId> |                                                        | OTHR | TxId is missing
          sese.030 | <AppHdr.*AppHdr> |                                                       | OTHR | BizMsgIdr
          sese.030 | <HldInd>        | <Prty><Nmrc>0001</Nmrc></Prty>$0                       | OTHR | either
          sese.030 | <HldInd>        | <Lkg><Cd>LINK</Cd></Lkg>$0                             | OTHR | ReqDtls/Lkg
          sese.030 | </ReqDtls>      | $0<AddtlInf><Qty><Unit>5</Unit></Qty></AddtlInf>       | OTHR | AddtlInf
          sese.030 | true            | maybe                                                  | OTHR | HldInd/Ind
          """)
  void whatIsNotAsItSaysOrCannotBeDoneIsRejectedByNameAndChangesNothing(
      String kind, String pattern, String replacement, String code, String named) throws Exception {
    String reference = "unfit" + (kind + pattern + replacement).hashCode();
    instruct(ALDER, sale(reference, 16));
    String sound = kind.equals("sese.020") ? cancel(reference) : modify(reference, reference, HOLD);

    List<Message> answers =
        send(sound.replaceFirst(pattern, replacement == null ? "" : replacement), query(reference));

    assertThat(answers).map(Message::status).containsExactly("Rjctd " + code, "AckdAccptd");
    assertThat(answers.getFirst().at("AddtlRsnInf")).contains(named);
    assertThat(stateOf(ALDER, reference).status()).isEqualTo(InstructionStatus.PENDING);
  }

  @Test
  void aFileWhoseMessagesCannotBeToldApartChangesNothing() throws Exception {
    instruct(ALDER, sale("unread", 17));
    String header = modify("u-1", "unread", HOLD).replaceAll("(?s)<Document.*", "");

    for (String file :
        List.of(
            cancel("unread") + "<Document",
            cancel("unread") + header,
            cancel("unread") + instruction("new", "XS0000000010"),
            "<All><NbOfTxs>2</NbOfTxs>" + cancel("unread") + "</All>")) {
      assertThat(live.fail("send --ledger alder", write(file))).contains("nothing in this file");
    }
    assertThat(stateOf(ALDER, "unread").status()).isEqualTo(InstructionStatus.PENDING);
  }

  @Test
  void oneFileInstructsAndControlsInOrderAndCanBeSentAgain() throws Exception {
    String first = instruction("mixed", SHARES.code());
    String second = instruction("mixed-2", SHARES.code()).replace(">7<", ">8<");
    String file =
        "<All><NbOfTxs>6</NbOfTxs><CtrlSum>141</CtrlSum>"
            + (query("mixed") + first + modify("x-1", "mixed", HOLD) + second + cancel("mixed-2"))
            + (query("mixed") + "</All>");

    List<Message> answers = send(file);

    assertThat(answers)
        .map(Message::status)
        .containsExactly(
            "Prtry QRJT", "AckdAccptd", "Cmpltd", "AckdAccptd", "Canc CANI", "AckdAccptd");
    assertThat(answers.getLast().at("SttlmSts//Cd/Cd")).isEqualTo("PREA");
    assertThat(send(file))
        .map(Message::status)
        .containsExactly(
            "AckdAccptd", "AckdAccptd", "Cmpltd", "Canc CANI", "Canc CANI", "AckdAccptd");
    assertThat(live.fail("send --ledger alder", write(file.replace("141", "142"))))
        .contains("nothing in this file");
  }

  @Test
  void aThousandRequestsAreAnsweredInOrder() throws Exception {
    List<String> references = IntStream.range(0, 1_000).mapToObj(i -> "many-" + i).toList();
    live.client(ALDER)
        .instruct(
            references.stream()
                .map(reference ->
                    InstructionRequest.deliver(reference, Instant.now().plusSeconds(3_600))
                        .leg(SHARES, 1, ACCOUNT)
                        .against(CASH, 1)
                        .build())
                .toList())
        .join();
    String file =
        references.stream().map(one -> modify(one, one, HOLD)).collect(Collectors.joining());

    assertThat(Writer.messagesOf(live.succeed("send --ledger alder", write(file))))
        .zipSatisfy(references, (xml, one) -> assertThat(xml).contains(">" + one + "<", "<Cmpltd"));
    assertThat(stateOf(ALDER, "many-999").held()).isTrue();
    assertThatThrownBy(() ->
            live.client(ALDER)
                .files()
                .sendMessages((file + cancel("many-0")).getBytes(UTF_8), Consistency.FRESH)
                .join())
        .hasMessageContaining("at most 1000");
  }

  @Test
  void aMalformedFileOfInstructionsIsAnsweredInTheFormatThatWasAskedFor() throws Exception {
    String file =
        instruction("first", SHARES.code())
            + instruction("second", "XS0000000010")
            + instruction("third", SHARES.code());
    Path answer = folder.resolve("answer.xml");

    assertThat(live.fail("instruct --ledger alder --out", answer.toString(), write(file)))
        .contains("nothing in it was carried out");

    List<Message> advices = Message.allIn(Files.readString(answer));
    assertThat(advices)
        .map(one -> one.at("AcctOwnrTxId") + " " + one.status())
        .containsExactly("first Prtry RTRY", "second Rjctd DSEC", "third Prtry RTRY");
    assertThat(live.fail("lookup --ledger alder first")).contains("unknown_reference");
    assertThatThrownBy(() ->
            live.client(ALDER)
                .files()
                .upload(file.getBytes(UTF_8), Map.of("format", "sese024"))
                .join())
        .hasMessageContainingAll("malformed_request", "row 2, isin");

    live.fail("instruct --ledger alder --out", answer.toString(), write("<Document>\u0001"));
    assertThat(Message.allIn(Files.readString(answer)))
        .map(one -> one.at("AcctOwnrTxId") + " " + one.status())
        .containsExactly("NONREF Rjctd OTHR");
  }

  @Test
  void aBlockIsConfirmedForEachAccountAsItWasBooked() throws Exception {
    live.succeed("open --ledger birch fund/a fund/b");
    for (String account : List.of("fund/a", "fund/b")) {
      live.client(BIRCH).move(MoveRequest.of(account, ACCOUNT, account, CASH, 1_000_00)).join();
    }
    instruct(ALDER, sale("block", 100).against(CASH, 1_001_50).tradeDate("2026-12-01"));
    instruct(
        BIRCH,
        purchase("block", 100)
            .tradeDate("2026-12-01")
            .block(SHARES, inOrder("fund/a", 30, "fund/b", 70))
            .block(CASH, inOrder("fund/b", 700_00, "fund/a", 300_00)));
    awaitSettled(BIRCH, "block");
    awaitSettled(ALDER, "block");

    List<Message> parts = Message.allIn(live.succeed("advice --ledger birch --confirmation block"));

    assertThat(parts)
        .map(one ->
            String.join(
                " ",
                one.at("SfkpgAcct/Id"),
                one.at("Unit"),
                one.at("CshAcct/Prtry"),
                one.at("SttldAmt/Amt")))
        .containsExactly("fund/a 30 fund/a 300.00", "fund/b 70 fund/b 701.50");
    assertThat(live.succeed("balances --ledger birch fund/b")).contains("298.50");
    assertThat(parts).map(one -> one.at("AcctSvcrTxId")).doesNotHaveDuplicates();
    assertThat(parts)
        .map(one -> one.at("PoolId") + " " + one.at("DlvrgSttlmPties/Pty1//Nm"))
        .containsOnly("block alder");
    assertThat(Message.allIn(live.succeed("advice --ledger birch --after 0")))
        .containsSequence(parts);
    assertThat(Message.allIn(live.succeed("advice --ledger alder --confirmation block")))
        .map(one ->
            String.join(
                " ", one.at("CmonId"), one.at("TradDt/Dt/Dt"), one.at("RcvgSttlmPties/Pty1//Nm")))
        .containsExactly("block 2026-12-01 birch");
    assertThat(
            send(
                BIRCH,
                cancel("block")
                    .replace("DELI", "RECE")
                    .replace(
                        "</AcctOwnrTxId>",
                        "</AcctOwnrTxId><SfkpgAcct><Id>fund/a</Id></SfkpgAcct>")))
        .map(Message::status)
        .containsExactly("Rjctd SAFE");
  }

  @Test
  void aBlockThatOneAccountPaysForSharesTheCashByQuantity() throws Exception {
    live.succeed("open --ledger birch pool/a pool/b");
    instruct(ALDER, sale("pooled", 3).against(CASH, 100_00));
    instruct(
        BIRCH,
        purchase("pooled", 3)
            .block(SHARES, inOrder("pool/a", 1, "pool/b", 2))
            .leg(CASH, 100_00, ACCOUNT));
    awaitSettled(BIRCH, "pooled");

    assertThat(Message.allIn(live.succeed("advice --ledger birch --confirmation pooled")))
        .map(one -> one.at("CshAcct/Prtry") + " " + one.at("SttldAmt/Amt"))
        .containsExactly(ACCOUNT + " 33.34", ACCOUNT + " 66.66");
  }

  @Test
  void anAllegementIsNotifiedAndTakenByItsId() throws Exception {
    instruct(
        BIRCH,
        InstructionRequest.receive("alleged", Instant.now().plusSeconds(5 * 86_400))
            .leg(SHARES, 7, ACCOUNT)
            .against(CASH, 70_50)
            .byName("alder")
            .commonId("alleged")
            .settlementDate(later.toString())
            .tradeDate("2026-12-02"));
    LiveNetwork.await(
        "alder hears",
        () -> live.succeed("allegements --ledger alder --iso").contains("2026-12-02"));

    Message alleged =
        Message.allIn(live.succeed("allegements --ledger alder --iso")).stream()
            .filter(one -> one.at("TradDt/Dt/Dt").equals("2026-12-02"))
            .findAny()
            .orElseThrow();

    assertThat(
            List.of(
                "SctiesMvmntTp", "Unit", "Amt", "CdtDbtInd", "SttlmDt/Dt/Dt", "RcvgSttlmPties//Nm"))
        .map(alleged::at)
        .containsExactly("RECE", "7", "70.50", "DBIT", later.toString(), "birch");
    String marked =
        "<SttlmInstrPrcgAddtlDtls>ALLEGEMENT/%s</SttlmInstrPrcgAddtlDtls></TradDtls>"
            .formatted(alleged.at("TxId"));
    live.succeed(
        "instruct --ledger alder",
        write(instruction("taken", SHARES.code()).replace("</TradDtls>", marked)));
    LiveNetwork.await("it matches", () -> stateOf(BIRCH, "alleged").matching() == Matching.MATCHED);
    assertThat(live.succeed("allegements --ledger alder --iso")).doesNotContain("2026-12-02");
  }

  @Test
  void anAllegementWithNoDateSaysSoInACodeThatItsSchemaAllows() throws Exception {
    instruct(ALDER, sale("undated", 4_321).hold(true));
    LiveNetwork.await(
        "birch hears", () -> live.succeed("allegements --ledger birch --iso").contains(">4321<"));

    assertThat(Message.allIn(live.succeed("allegements --ledger birch --iso")))
        .map(one -> one.at("Unit") + " " + one.at("SttlmDt/DtCd/Prtry/Id"))
        .contains("4321 UKWN");
  }

  @Test
  void theSchemasTakeThisTestsOwnMessagesAndNoBrokenOne() throws Exception {
    String modification = modify("x", "x", HOLD).replaceAll("<AppHdr.*AppHdr>", "");
    for (String message : List.of(cancel("x"), query("x"), modification)) {
      IsoSchemas.validate(message);
    }
    for (String broken :
        List.of(
            cancel("x").replace("Pmt>", "Payment>"), cancel("x").replace("<TxId>x</TxId>", ""))) {
      assertThatThrownBy(() -> IsoSchemas.validate(broken)).isInstanceOf(SAXException.class);
    }
  }

  @Test
  void aReleaseThatWasMadeBeforeAHoldDoesNotLiftIt() throws Exception {
    instruct(ALDER, sale("overtaken", 23).hold(true));
    BiFunction<Integer, String, String> madeAt =
        (second, change) ->
            modify("o-" + second, "overtaken", change)
                .replace("</AppHdr>", "<CreDt>2030-01-31T09:00:0" + second + "Z</CreDt></AppHdr>");

    assertThat(send(madeAt.apply(2, HOLD), madeAt.apply(1, RELEASE)))
        .map(Message::status)
        .containsExactly("Cmpltd", "Rjctd OTHR");
    assertThat(stateOf(ALDER, "overtaken").held()).isTrue();
    List<Message> answers =
        send(madeAt.apply(0, "<Prty><Nmrc>0250</Nmrc></Prty>"), madeAt.apply(3, RELEASE));
    assertThat(answers).map(Message::status).containsExactly("Cmpltd", "Cmpltd");
    assertThat(answers.getFirst().at("Prty/Nmrc")).isEqualTo("0250");
  }

  @Test
  void aMessageThatIsInAFileTwiceIsAnsweredTwice() throws Exception {
    String sale = instruction("twice", SHARES.code());

    assertThat(send(sale, sale, cancel("twice")))
        .map(Message::status)
        .containsExactly("AckdAccptd", "AckdAccptd", "Canc CANI");
    Path answer = folder.resolve("twice.xml");
    live.fail("instruct --ledger alder --out", answer.toString(), write(sale + sale));
    assertThat(Message.allIn(Files.readString(answer)))
        .map(Message::status)
        .containsExactly("Prtry RTRY");
  }

  @Test
  void aCancelOfAnUnmatchedPurchaseDoesNotCallItMatched() throws Exception {
    String purchase =
        instruction("unmatched", SHARES.code())
            .replace("DELI", "RECE")
            .replace("CRDT", "DBIT")
            .replace("RcvgSttlmPties", "DlvrgSttlmPties")
            .replace("</Pmt>", "</Pmt><CmonId>unmatched</CmonId>")
            .replace(later.toString(), SettlementDay.of(Instant.now()).toString());

    assertThat(send(purchase, cancel("unmatched").replace("DELI", "RECE"), query("unmatched")))
        .map(Message::xml)
        .noneMatch(xml -> xml.contains("CONF") || xml.contains("counterparty agrees"));
  }

  @Test
  void oneMessagesReferenceChangesNoOtherAndThoseThatStayKeepTheirs() throws Exception {
    String today = SettlementDay.of(Instant.now()).toString();
    List<String> pool = new ArrayList<>();
    for (String fund : List.of("f1", "f2", "f3")) {
      live.client(ALDER).open(fund).join();
      live.client(ALDER).move(MoveRequest.of(fund, ACCOUNT, fund, SHARES, 7)).join();
      pool.add(
          instruction("of-" + fund, SHARES.code())
              .replace(later.toString(), today)
              .replace(
                  "</TradDtls>",
                  "<SttlmInstrPrcgAddtlDtls>MATCH/NAME</SttlmInstrPrcgAddtlDtls></TradDtls>")
              .replace(">70.5<", fund.equals("f1") ? ">60<" : ">80<")
              .replace("</Pmt>", "</Pmt><CmonId>gathered</CmonId>")
              .replace(
                  ACCOUNT + "</Id></SfkpgAcct>",
                  fund + "</Id></SfkpgAcct><CshAcct><Prtry>f1</Prtry></CshAcct>")
              .replace(
                  "<TradDtls>",
                  "<NbCounts><TtlNb><CurInstrNb>1</CurInstrNb><TtlOfLkdInstrs>2</TtlOfLkdInstrs></TtlNb></NbCounts>"
                      + "<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos><Ref><PoolId>gathered</PoolId></Ref></Lnkgs><TradDtls>"));
    }
    send(pool.get(0), pool.get(1));

    for (String command : List.of("reallocate --account f3", "amend --amount 1")) {
      assertThat(live.fail(command + " --ledger alder of-f2")).contains("the block gathered");
    }
    live.succeed("reallocate --ledger alder gathered --replace f2=f3");
    assertThat(send(pool.get(0), pool.get(1)))
        .map(one -> one.at("AcctOwnrTxId") + " " + one.status())
        .containsExactly("of-f1 AckdAccptd", "gathered AckdAccptd");
    instruct(BIRCH, purchase("gathered", 14).settlementDate(today));
    awaitSettled(ALDER, "gathered");
    assertThat(Message.allIn(live.succeed("advice --ledger alder --confirmation gathered")))
        .map(one -> one.atEach("AcctOwnrTxId", "SfkpgAcct/Id", "CshAcct/Prtry", "SttldAmt/Amt"))
        .containsExactly("of-f1 f1 f1 60.00", "gathered f3 f1 80.00");
  }

  private static List<Message> send(String... messages) throws Exception {
    return send(ALDER, messages);
  }

  private static List<Message> send(LedgerName ledger, String... messages) throws Exception {
    CommandRun run = live.run("send --ledger " + ledger, write(String.join("", messages)));
    List<Message> answers = Message.allIn(run.out());
    boolean refuses =
        answers.stream().anyMatch(one -> one.status().matches("Rjctd.*|Dnd.*|.*QRJT"));
    assertThat(run.exitCode()).as(run.err()).isEqualTo(refuses ? 1 : 0);
    return answers;
  }

  private static String cancel(String reference) {
    return document(
        "sese.020.001.07",
        "SctiesTxCxlReq",
        "<AcctOwnrTxId><SctiesSttlmTxId><TxId>%s</TxId><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId></AcctOwnrTxId>"
            .formatted(reference));
  }

  static String query(String reference) {
    return document(
        "sese.021.001.06",
        "SctiesTxStsQry",
        "<StsAdvcReqd><Nb><LngNb>sese.024.001.13</LngNb></Nb><Refs><AcctOwnrTxId>%s</AcctOwnrTxId></Refs></StsAdvcReqd>"
            .formatted(reference));
  }

  private static String modify(String id, String reference, String change) {
    return "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.03'><BizMsgIdr>%s</BizMsgIdr></AppHdr>"
            .formatted(id)
        + document(
            "sese.030.001.09",
            "SctiesSttlmCondsModReq",
            "<SfkpgAcct><Id>%s</Id></SfkpgAcct><ReqDtls><Ref><AcctOwnrTxId>%s</AcctOwnrTxId></Ref>%s</ReqDtls>"
                .formatted(ACCOUNT, reference, change));
  }

  /** A sale of seven to birch. */
  private static String instruction(String reference, String isin) {
    return document(
        "sese.023.001.12",
        "SctiesSttlmTxInstr",
        """
        <TxId>%s</TxId>
        <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
        <TradDtls><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt></TradDtls>
        <FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
        <QtyAndAcctDtls><SttlmQty><Qty><Unit>7</Unit></Qty></SttlmQty><SfkpgAcct><Id>%s</Id></SfkpgAcct></QtyAndAcctDtls>
        <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
        <RcvgSttlmPties><Pty1><Id><NmAndAdr><Nm>birch</Nm></NmAndAdr></Id></Pty1></RcvgSttlmPties>
        <SttlmAmt><Amt Ccy="USD">70.5</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt>
        """
            .formatted(reference, later, isin, ACCOUNT));
  }

  static String document(String version, String root, String content) {
    return "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:%s'><%s>%s</%s></Document>\n"
        .formatted(version, root, content, root);
  }

  private static InstructionRequest.Builder sale(String id, long shares) {
    return terms(InstructionRequest.deliver(id, Instant.now().plusSeconds(3_600)), id, shares)
        .byName("birch");
  }

  private static InstructionRequest.Builder purchase(String id, long shares) {
    return terms(InstructionRequest.receive(id, Instant.now().plusSeconds(3_600)), id, shares)
        .byName("alder");
  }

  private static InstructionRequest.Builder terms(
      InstructionRequest.Builder side, String id, long shares) {
    return side.leg(SHARES, shares, ACCOUNT).against(CASH, 10_00 * shares).commonId(id);
  }

  private static Map<String, Long> inOrder(String first, long one, String second, long other) {
    Map<String, Long> shares = new LinkedHashMap<>();
    shares.put(first, one);
    shares.put(second, other);
    return shares;
  }

  private static void instruct(LedgerName ledger, InstructionRequest.Builder terms) {
    live.client(ledger).instruct(terms.build()).join();
  }

  private static InstructionState stateOf(LedgerName ledger, String reference) {
    return live.client(ledger).lookUp(reference).join();
  }

  private static void awaitSettled(LedgerName ledger, String reference)
      throws InterruptedException {
    LiveNetwork.await(
        reference + " settles", () -> stateOf(ledger, reference).finishedAt() != null);
    assertThat(stateOf(ledger, reference).status()).isEqualTo(InstructionStatus.SETTLED);
  }

  private static String write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "messages", ".xml"), text).toString();
  }
}
