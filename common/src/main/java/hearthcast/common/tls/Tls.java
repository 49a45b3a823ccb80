package hearthcast.common.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * One side of a TLS connection. A peer is trusted if the cluster's own authority certified it, at whatever address:
 * servers can then move or be added without new certificates. Its keys can be replaced while it is in use. Thread-safe.
 */
public final class Tls {
    static final String SERVER_NAME = "hearthcast";
    private static final char[] NO_PASSWORD = {};

    /** A context of its own, so that no session from before it can be resumed. */
    private record State(KeyManager own, TrustManager trusted, SSLContext context, SSLContext forAnyCaller) {}

    private final Set<Socket> sockets = Collections.newSetFromMap(new WeakHashMap<>());
    private volatile State keys;

    public Tls(KeyManager keyManager, TrustManager trustManager) {
        keys = new State(
                keyManager, trustManager, context(keyManager, trustManager), context(keyManager, new AnyCaller()));
    }

    /** Checks servers and shows no certificate of its own. */
    public static Tls anonymous(List<byte[]> authorities) {
        try {
            return of(showing(null), authorities);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Checks nothing and shows nothing, so it is worth no more than plain HTTP. Only for fetching what is public and signed. */
    public static Tls unchecked() {
        try {
            return new Tls(showing(null), new AnyServer());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Tls member(List<byte[]> authorities, byte[] certificate, byte[] pkcs8Key)
            throws GeneralSecurityException, IOException {
        return of(showing(certificate, pkcs8Key), authorities);
    }

    public static KeyManager showing(byte[] certificate, byte[] pkcs8Key) throws GeneralSecurityException, IOException {
        KeyStore own = emptyStore();
        own.setKeyEntry(
                SERVER_NAME,
                KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(pkcs8Key)),
                NO_PASSWORD,
                new Certificate[] {certificate(certificate)});
        return showing(own);
    }

    public KeyManager keyManager() {
        return keys.own;
    }

    public TrustManager trustManager() {
        return keys.trusted;
    }

    /** With the present keys, for good. It is another object once they have been replaced. */
    public SSLContext presentContext() {
        return keys.context;
    }

    /** Uses whichever keys are present at each handshake. Its sockets, though not its engines, close when they are replaced. */
    public SSLContext context() {
        return new FollowingContext(this::presentContext, this::track);
    }

    /** The same for a port that takes calls from anyone, and so must ask {@link #trustsPeerOf} before it trusts one. */
    public SSLContext contextForAnyCaller() {
        return new FollowingContext(() -> keys.forAnyCaller, this::track);
    }

    /** Whether the peer showed a certificate that is still trusted. */
    public boolean trustsPeerOf(SSLSession session) {
        State now = keys;
        try {
            if (!now.equals(session.getValue(SERVER_NAME))) {
                X509Certificate[] chain = Stream.of(session.getPeerCertificates())
                        .map(X509Certificate.class::cast)
                        .toArray(X509Certificate[]::new);
                ((X509TrustManager) now.trusted).checkClientTrusted(chain, "EC");
                session.putValue(SERVER_NAME, now);
            }
            return true;
        } catch (SSLPeerUnverifiedException | CertificateException stranger) {
            return false;
        }
    }

    public synchronized void replaceWith(Tls next) {
        keys = next.keys;
        CloseHelper.quietCloseAll(List.copyOf(sockets));
        sockets.clear();
    }

    private synchronized SSLContext track(Socket socket) {
        sockets.add(socket);
        return keys.context;
    }

    private static SSLContext context(KeyManager own, TrustManager trusted) {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(new KeyManager[] {own}, new TrustManager[] {trusted}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static KeyManager showing(@Nullable KeyStore own) throws GeneralSecurityException {
        KeyManagerFactory shown = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        shown.init(own, NO_PASSWORD);
        return shown.getKeyManagers()[0];
    }

    private static Tls of(KeyManager own, List<byte[]> authorities) throws GeneralSecurityException {
        return new Tls(
                own,
                new AnyAddress(authorities.stream()
                        .map(one -> (X509Certificate) certificate(one))
                        .toList()));
    }

    /** Only ever in memory, where the password hashing of PKCS#12 would just slow every start. */
    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    public static Certificate certificate(byte[] encoded) {
        try {
            return CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
        } catch (CertificateException e) {
            throw new IllegalArgumentException("not a certificate", e);
        }
    }
}
