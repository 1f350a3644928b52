package dev.lanternfish.bench.session;

import java.util.Properties;

/** Logs in to any cluster so that each query runs, and none gets a cached result. */
public final class Uncached {
  private Uncached() {}

  public static Properties login(String user, String password) {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("options", "-c result_cache=off");
    return properties;
  }
}
