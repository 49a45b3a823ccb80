package hearthcast.backport.standin;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One request to an {@link HttpPort}. The reply is sent whole, once the handler has returned. */
@Replaces(HttpExchange.class)
public final class PortExchange {
    private final Channel connection;
    private final String method;
    private final URI uri;
    private final HeaderFields requestHeaders;
    private final InputStream requestBody;
    private final HeaderFields responseHeaders = new HeaderFields(new DefaultHttpHeaders());
    private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();
    private HttpResponseStatus status = HttpResponseStatus.INTERNAL_SERVER_ERROR;

    /** A request's or a reply's. */
    @Replaces(Headers.class)
    public static final class HeaderFields {
        private final HttpHeaders fields;

        private HeaderFields(HttpHeaders fields) {
            this.fields = fields;
        }

        public @Nullable String getFirst(String name) {
            return fields.get(name);
        }

        public void set(String name, String value) {
            fields.set(name, value);
        }
    }

    PortExchange(Channel connection, FullHttpRequest request) {
        this.connection = connection;
        method = request.method().name();
        uri = URI.create(request.uri());
        requestHeaders = new HeaderFields(request.headers());
        requestBody = new ByteArrayInputStream(ByteBufUtil.getBytes(request.content()));
    }

    public String getRequestMethod() {
        return method;
    }

    public URI getRequestURI() {
        return uri;
    }

    public InetSocketAddress getRemoteAddress() {
        return (InetSocketAddress) connection.remoteAddress();
    }

    public HeaderFields getRequestHeaders() {
        return requestHeaders;
    }

    public InputStream getRequestBody() {
        return requestBody;
    }

    public HeaderFields getResponseHeaders() {
        return responseHeaders;
    }

    public OutputStream getResponseBody() {
        return responseBody;
    }

    public void sendResponseHeaders(int code, long unusedLength) {
        status = HttpResponseStatus.valueOf(code);
    }

    void serve(HttpPort.ExchangeHandler handler) {
        try {
            handler.handle(this);
            FullHttpResponse response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(responseBody.toByteArray()));
            response.headers().set(responseHeaders.fields);
            HttpUtil.setContentLength(response, responseBody.size());
            HttpUtil.setKeepAlive(response, false);
            connection.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
        } catch (IOException | RuntimeException _) {
            var _ = connection.close();
        }
    }
}
