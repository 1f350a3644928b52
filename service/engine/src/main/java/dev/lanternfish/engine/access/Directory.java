package dev.lanternfish.engine.access;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ClusterSetting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.io.File;
import java.security.GeneralSecurityException;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;

/** An LDAP server, which checks a password by a bind as that user, and then names their groups. */
record Directory(String url, String userDn, String groupBase, String caFile) {
  private static final String USER = "{user}";
  private static final int TIMEOUT_MILLIS = 5000;

  static Optional<Directory> of(CatalogView catalog) {
    return Optional.of(
            new Directory(
                ClusterSetting.LDAP_URL.get(catalog),
                ClusterSetting.LDAP_USER_DN.get(catalog),
                ClusterSetting.LDAP_GROUP_BASE.get(catalog),
                ClusterSetting.LDAP_CA_FILE.get(catalog)))
        .filter(directory -> !directory.url.isEmpty() && !directory.userDn.isEmpty());
  }

  /** The user's groups, or nothing if the password is wrong. */
  Optional<Set<String>> logIn(String user, String password) {
    // A bind with no password is an anonymous one, and succeeds.
    if (password.isEmpty() || !DirectoryRoles.isUserName(user)) {
      return Optional.empty();
    }
    String dn = userDn.replace(USER, user);
    try (LDAPConnection connection = connect()) {
      connection.bind(dn, password);
      return Optional.of(groupBase.isEmpty() ? Set.of() : groups(connection, user, dn));
    } catch (LDAPException e) {
      if (e.getResultCode().equals(ResultCode.INVALID_CREDENTIALS)) {
        return Optional.empty();
      }
      throw unusable(e);
    } catch (GeneralSecurityException e) {
      throw unusable(e);
    }
  }

  private LDAPConnection connect() throws LDAPException, GeneralSecurityException {
    var address = new LDAPURL(url);
    var options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis(TIMEOUT_MILLIS);
    options.setResponseTimeoutMillis(TIMEOUT_MILLIS);
    options.setUseSynchronousMode(true);
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
    SocketFactory sockets =
        address.getScheme().equals("ldap")
            ? SocketFactory.getDefault()
            : caFile.isEmpty()
                ? SSLSocketFactory.getDefault()
                : new SSLUtil(new PEMFileTrustManager(new File(caFile))).createSSLSocketFactory();
    return new LDAPConnection(sockets, options, address.getHost(), address.getPort());
  }

  private Set<String> groups(LDAPConnection connection, String user, String dn)
      throws LDAPException {
    Filter hasMember =
        Filter.createORFilter(
            Filter.createEqualityFilter("member", dn),
            Filter.createEqualityFilter("uniqueMember", dn),
            Filter.createEqualityFilter("memberUid", user));
    return connection
        .search(groupBase, SearchScope.SUB, hasMember, "cn")
        .getSearchEntries()
        .stream()
        .flatMap(group -> Stream.ofNullable(group.getAttributeValues("cn")))
        .flatMap(Stream::of)
        .map(name -> name.toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }

  private static SqlException unusable(Exception cause) {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "the LDAP server could not check the password: see the coordinator's log",
        cause);
  }
}
