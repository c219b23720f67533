package org.tidewater.cli.console;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.tidewater.cli.live.Programs;

/** A headless Chromium, driven as a person would: by what the page says. Each step waits for it. */
final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final ChromeDriver driver;
  private final Path downloads;

  Browser(Path folder) throws IOException {
    this(folder, false);
  }

  /** One that checks certificates trusts those that are imported under this home folder. */
  Browser(Path folder, boolean checksCertificates) throws IOException {
    File browser = Programs.require("chromium", "chromium-browser", "google-chrome");
    File chromeDriver = Programs.require("chromedriver");

    downloads = Files.createDirectories(folder.resolve("downloads"));
    ChromeOptions options = new ChromeOptions().setBinary(browser);
    options.addArguments(
        "--headless",
        "--window-size=1440,1200",
        "--user-data-dir=" + folder.resolve("profile"),
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    options.setAcceptInsecureCerts(!checksCertificates);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromeDriver)
                .withEnvironment(checksCertificates ? Map.of("HOME", folder.toString()) : Map.of())
                .build(),
            options);
  }

  /** Waits until the part shows each of these, in order. */
  void sees(String part, String... texts) {
    eventually(() -> assertThat(text(part)).as(part).containsSubsequence(texts));
  }

  String text(String part) {
    return find(part).getText();
  }

  /** Clicks the button in this part that has this text or label. */
  void click(String part, String name) {
    eventually(() -> button(part, name).click());
  }

  WebElement button(String part, String name) {
    return find(part)
        .findElement(By.xpath(".//button[. = '%1$s' or @aria-label = '%1$s']".formatted(name)));
  }

  /** Clicks twice on one spot, and has the page answer the first click before the second. */
  void doubleClick(String part, String name, Runnable between) {
    List<?>[] spot = new List<?>[1];
    String middle =
        """
        arguments[0].scrollIntoView({block: 'center'});
        const box = arguments[0].getBoundingClientRect();
        return [box.x + box.width / 2, box.y + box.height / 2];
        """;
    eventually(() -> spot[0] = (List<?>) driver.executeScript(middle, button(part, name)));
    clickAt(spot[0], 1);
    between.run();
    clickAt(spot[0], 2);
  }

  private void clickAt(List<?> at, int count) {
    for (String type : List.of("mousePressed", "mouseReleased")) {
      driver.executeCdpCommand(
          "Input.dispatchMouseEvent",
          Map.of(
              "type", type, "x", at.get(0), "y", at.get(1), "button", "left", "clickCount", count));
    }
  }

  /** From now on, counts the page's calls whose address matches. */
  void countCalls(String pattern) {
    driver.executeScript(
        """
        const [pattern, real] = [new RegExp(arguments[0]), window.fetch];
        window.calls = 0;
        window.fetch = (url, options) => (window.calls += pattern.test(url), real(url, options));
        """,
        pattern);
  }

  Object calls() {
    return driver.executeScript("return window.calls");
  }

  /** Replaces what is in a form's fields, given as name, value, name, value. */
  void fill(String form, String... fields) {
    for (int i = 0; i < fields.length; i += 2) {
      WebElement input = find(form).findElement(By.name(fields[i]));
      if (!input.getTagName().equals("select")) {
        input.clear();
      }
      input.sendKeys(fields[i + 1]);
    }
  }

  /** Types wherever the focus is. */
  void press(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  WebElement focus() {
    return driver.switchTo().activeElement();
  }

  WebElement find(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  int count(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  String downloaded(String name) throws IOException {
    eventually(() -> assertThat(downloads.resolve(name)).isNotEmptyFile());
    return Files.readString(downloads.resolve(name));
  }

  /** Script errors and policy violations since the last call. The API's refusals are neither. */
  List<String> complaints() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.matches(".*/v1/ledgers/.* - Failed to load resource.*"))
        .toList();
  }

  /** Narrower than a window can be made, too. */
  void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  void restoreSize() {
    driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  /** By how many pixels a part's content is wider than the part. */
  long overflow(String part) {
    String script = "return arguments[0].scrollWidth - arguments[0].clientWidth";
    return (Long) requireNonNull(driver.executeScript(script, find(part)));
  }

  /** Leaves a picture in {@code target/screenshots}. */
  void photograph(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target/screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  /** The page redraws itself, so a step is tried until it holds. */
  void eventually(Runnable step) {
    for (Instant end = Instant.now().plus(PATIENCE); Instant.now().isBefore(end); ) {
      try {
        step.run();
        return;
      } catch (AssertionError
          | NoSuchElementException
          | StaleElementReferenceException
          | ElementNotInteractableException _) {
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
    step.run();
  }

  @Override
  public void close() {
    driver.quit();
  }
}
