package hearthcast.common.io;

import hearthcast.core.catalog.Embargo;
import hearthcast.core.catalog.Nonce;
import hearthcast.protocol.auth.Key;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Values that are written as text. A field that is left out has the value that stands for none, which counts as empty. */
final class TextJson {
    private TextJson() {}

    static JacksonModule module() {
        SimpleModule module = new SimpleModule();
        add(module, Nonce.class, Nonce.NONE, Nonce::toString, Nonce::parse);
        add(module, Embargo.class, Embargo.NONE, TextJson::format, TextJson::parseEmbargo);
        return module;
    }

    private static String format(Embargo embargo) {
        return embargo.untilMs() + " " + embargo.key().k0() + " "
                + embargo.key().k1() + " " + embargo.suspendedMs();
    }

    private static Embargo parseEmbargo(String text) {
        String[] numbers = text.split(" ", -1);
        if (numbers.length != 4) {
            throw new IllegalArgumentException("an embargo has four numbers");
        }
        return new Embargo(
                Long.parseLong(numbers[0]),
                new Key(Long.parseLong(numbers[1]), Long.parseLong(numbers[2])),
                Long.parseLong(numbers[3]));
    }

    private static <T> void add(
            SimpleModule module, Class<T> type, T none, Function<T, String> format, Function<String, T> parse) {
        module.addSerializer(type, new ValueSerializer<T>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializationContext context) {
                out.writeString(format.apply(value));
            }

            @Override
            public boolean isEmpty(SerializationContext context, T value) {
                return none.equals(value);
            }
        });
        module.addDeserializer(type, new ValueDeserializer<T>() {
            @Override
            public T deserialize(JsonParser in, DeserializationContext context) {
                String text = context.readValue(in, String.class);
                try {
                    return parse.apply(text);
                } catch (IllegalArgumentException e) {
                    throw context.weirdStringException(text, type, e.getMessage());
                }
            }

            @Override
            public Object getAbsentValue(DeserializationContext context) {
                return none;
            }
        });
    }
}
