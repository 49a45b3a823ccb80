package hearthcast.common.tls;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.security.KeyManagementException;
import java.security.SecureRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** An {@link SSLContext} that hands each new connection to another, since one that is in use cannot be given new keys. */
final class FollowingContext extends SSLContext {
    /** {@code forSocket} is told of each socket that TLS is laid over. */
    FollowingContext(Supplier<SSLContext> present, Function<Socket, SSLContext> forSocket) {
        super(
                new Spi(present, new Sockets(present, forSocket)),
                present.get().getProvider(),
                present.get().getProtocol());
    }

    private static final class Spi extends SSLContextSpi {
        private final Supplier<SSLContext> present;
        private final SSLSocketFactory sockets;

        Spi(Supplier<SSLContext> present, SSLSocketFactory sockets) {
            this.present = present;
            this.sockets = sockets;
        }

        @Override
        protected SSLEngine engineCreateSSLEngine() {
            return present.get().createSSLEngine();
        }

        @Override
        protected SSLEngine engineCreateSSLEngine(String host, int port) {
            return present.get().createSSLEngine(host, port);
        }

        @Override
        protected SSLParameters engineGetDefaultSSLParameters() {
            return present.get().getDefaultSSLParameters();
        }

        @Override
        protected SSLServerSocketFactory engineGetServerSocketFactory() {
            return present.get().getServerSocketFactory();
        }

        @Override
        protected SSLSessionContext engineGetServerSessionContext() {
            return present.get().getServerSessionContext();
        }

        @Override
        protected SSLSessionContext engineGetClientSessionContext() {
            return present.get().getClientSessionContext();
        }

        @Override
        protected SSLSocketFactory engineGetSocketFactory() {
            return sockets;
        }

        @Override
        protected void engineInit(KeyManager[] own, TrustManager[] trusted, SecureRandom random)
                throws KeyManagementException {
            throw new KeyManagementException("it has its keys already");
        }
    }

    private static final class Sockets extends SSLSocketFactory {
        private final Supplier<SSLContext> present;
        private final Function<Socket, SSLContext> forSocket;

        Sockets(Supplier<SSLContext> present, Function<Socket, SSLContext> forSocket) {
            this.present = present;
            this.forSocket = forSocket;
        }

        @Override
        public Socket createSocket(Socket under, String host, int port, boolean autoClose) throws IOException {
            return forSocket.apply(under).getSocketFactory().createSocket(under, host, port, autoClose);
        }

        @Override
        public Socket createSocket(Socket under, @Nullable InputStream consumed, boolean autoClose) throws IOException {
            return forSocket.apply(under).getSocketFactory().createSocket(under, consumed, autoClose);
        }

        @Override
        public Socket createSocket(String host, int port) throws IOException {
            return createSocket(new Socket(host, port), host, port, true);
        }

        @Override
        public Socket createSocket(InetAddress host, int port) throws IOException {
            return createSocket(host.getHostAddress(), port);
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress from, int fromPort) throws IOException {
            return createSocket(new Socket(host, port, from, fromPort), host, port, true);
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) throws IOException {
            return createSocket(host.getHostAddress(), port, from, fromPort);
        }

        @Override
        public String[] getDefaultCipherSuites() {
            return present.get().getSocketFactory().getDefaultCipherSuites();
        }

        @Override
        public String[] getSupportedCipherSuites() {
            return present.get().getSocketFactory().getSupportedCipherSuites();
        }
    }
}
