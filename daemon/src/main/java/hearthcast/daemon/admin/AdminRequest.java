package hearthcast.daemon.admin;

import hearthcast.BadInput;
import hearthcast.common.io.Json;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The arguments of one call. */
public final class AdminRequest {
    private final Map<String, String> query = new HashMap<>();
    private final byte[] body;
    private final InetSocketAddress caller;

    public AdminRequest(@Nullable String rawQuery, byte[] body, InetSocketAddress caller) {
        this.caller = caller;
        this.body = body;
        for (String pair : rawQuery == null ? new String[0] : rawQuery.split("&", -1)) {
            int equals = pair.indexOf('=');
            query.put(
                    equals < 0 ? pair : pair.substring(0, equals),
                    equals < 0 ? "" : URLDecoder.decode(pair.substring(equals + 1), StandardCharsets.UTF_8));
        }
    }

    public @Nullable String optional(String name) {
        return query.get(name);
    }

    public String query(String name) {
        String value = query.get(name);
        if (value == null) {
            throw new BadInput("the request lacks '" + name + "'");
        }
        return value;
    }

    public long number(String name) {
        try {
            return Long.parseLong(query(name));
        } catch (NumberFormatException e) {
            throw new BadInput("'" + name + "' must be a whole number", e);
        }
    }

    public InetSocketAddress caller() {
        return caller;
    }

    public byte[] body() {
        return body;
    }

    public <T> T json(Class<T> type) {
        try {
            T value = Json.MAPPER.readValue(body, type);
            if (value == null) {
                throw new BadInput("the body is null");
            }
            return value;
        } catch (JacksonException e) {
            throw new BadInput("the body is not a valid " + type.getSimpleName(), e);
        }
    }
}
