"""The arguments on which every template is compared with PostgreSQL, as PostgreSQL's input text."""
# ruff: noqa: RUF001

# A template must give PostgreSQL's answer for these.
ORDINARY_VALUES = {
    "bool": ["t", "f"],
    "int2": ["0", "1", "-1", "7", "-300", "32767", "-32768"],
    "int4": ["0", "1", "-1", "2", "3", "-2", "12", "31", "2024"],
    "int8": ["0", "1", "-1", "5", "-9", "4000000000"],
    "float4": ["0", "1", "-1.5", "2.5", "0.1", "1234.567"],
    "float8": ["0", "1", "-1", "0.5", "-0.5", "2.5", "-3.5", "0.1", "1.005", "7", "0.00001", "123456.789"],
    "numeric": [
        "0", "0.00", "1", "-1", "0.5", "-2.5", "2.01", "0.125", "3", "46.00", "80", "9999.99", "10000",
        "-0.004",
    ],
    "text": [
        "", " ", "a", "A", "ab", "abab", "a,b,,c", ",", " a b\t", "a_b%", "x\ny", "Straße", "ÅÉİ", "é", "é",
        "12", "{'}",
    ],
    "bpchar": ["", "a", "a  ", " B", "é "],
    "varchar": ["", "a", "xyz  ", "éé"],
    "citext": ["", "a", "AB", "É%", "b_"],
    "bytea": ["", "\\x00ff", "abc"],
    "date": [
        "2024-02-29", "2024-01-31", "2021-01-03", "2024-12-30", "1969-12-31", "2024-03-10", "2024-11-03",
        "2018-11-04",
    ],
    "time": ["00:00", "00:00:02.5", "12:30", "23:59:59.999999"],
    "timestamp": [
        "2024-01-31 12:00", "1969-12-31 23:59:59.5", "2024-03-10 02:30", "2024-11-03 01:30",
        "2024-11-03 00:00",
        "2018-11-04 00:00", "2024-12-30 23:59:59.999999", "2021-01-03 00:05:09.012345",
    ],
    "timestamptz": [
        "2024-11-03 05:30+00", "2024-11-03 06:30+00", "2024-11-02 05:30+00", "2024-03-09 07:30+00",
        "2024-01-31 12:00+00", "2018-11-04 15:00+00", "2019-02-17 02:30+00", "2024-11-03 04:30+00",
        "1969-12-31 23:59:59.5+00", "2024-04-06 15:10:09.012345+00", "2100-07-01 03:59+00",
    ],
    "interval": [
        "0", "1 day", "-1 month", "25 hours", "1 year 2 mons -3 days 04:05:06.789", "-00:00:01.5",
        "1 month 1 day",
    ],
    "uuid": ["00000000-0000-0000-0000-000000000001"],
    "json": [
        '{"a": 19.90, "b": {"c":  [1, 2]}, "": null, "é": "\\u00e9\\n\\"", "1": true}', '{"a": 1, "a": 1e3}',
        ' [1.0, "two", {"a": false}]', "[]", "null", '"text"', "-12345678901234567890.0", "true",
    ],
    "_int4": ["{}", "{1}", "{3,NULL,1}", "{1,1}", "{NULL}"],
    "_text": ["{}", "{a}", '{a,"b c","",NULL,"NULL"}'],
    "_numeric": ["{}", "{1.0}", "{1.00,10,-2.5}", "{9}"],
}  # fmt: skip
ORDINARY_VALUES["jsonb"] = ORDINARY_VALUES["json"]

# For these it may also fail where PostgreSQL answers.
EXTREME_VALUES = {
    "int4": ["2147483647", "-2147483648", "-3000000"],
    "int8": ["9223372036854775807", "-9223372036854775808", "9007199254740993"],
    "float4": ["NaN", "Infinity", "-Infinity", "3e38", "1e-40", "32767.5", "2147483648"],
    "float8": [
        "NaN", "Infinity", "-Infinity", "-0", "1e308", "1e-320", "2147483647.5", "9223372036854775808",
        "1e15",
    ],
    "numeric": [
        "NaN", "Infinity", "-Infinity", "9999999999.99", "0.000000001", "123456789.987654321", "1e28",
        "1e400", "1e-400",
    ],
    "text": ["\\", "कि", "Kſ", " x ", "𝒜😀"],
    "date": [
        "infinity", "-infinity", "0044-03-15 BC", "0001-01-01", "0001-01-01 BC", "1582-10-10", "12345-01-01",
    ],
    "time": ["24:00"],
    "timestamp": ["infinity", "-infinity", "0044-03-15 12:00 BC", "1500-03-01 00:00", "290000-01-01"],
    "timestamptz": [
        "infinity", "-infinity", "0044-03-15 12:00+00 BC", "1500-03-01 00:00+00", "1883-11-18 17:01+00",
    ],
    "interval": ["10000 years", "-10000 years", "2000000000 days", "2000000000 hours"],
}  # fmt: skip

_FIELDS = ["year", "isoyear", "quarter", "MONTH", "week", "days", "dow", "isodow", "doy", "hour", "minute"]
_FIELDS += ["second", "milliseconds", "microseconds", "epoch", "century", "epochs"]
_ZONES = ["UTC", "america/new_york", "Asia/Kathmandu", "America/Sao_Paulo", "America/Havana", "Etc/GMT+3"]
_ZONES += ["UTC+1", "-05:30", "PST", "EDT", "CET", "CEST", "JST", "Mars/Olympus"]
_FORMATS = [
    "YYYY-MM-DD HH24:MI:SS.MS US",
    "yy Q IYYY-IW-ID WW DDD D",
    "FMMonth FMDD Month MON mon, Day FMDAY dy",
]
_FORMATS += [
    'HH12 FMHH AM pm "at {0}" é\'',
    "FMYYYY FMMS FMUS FMMI",
    "YYYYMMDD",
    "",
    "DDth",
    "SSSS",
    "Y,YYY",
    "YYY",
]
_REGEXES = [
    "a", "^a", "b$", "", "^$", r"\d+", "[A-Z]", "[^a-c,]", "a|ab", "x.y", r"\s", r"\S+$", r"^\w+$", r"\W",
    "a*", "(a)(b?)",
    "(?:ab)+", "^(?:a.*)$", "a{2}", "[ab]{1,3}b", r"\.|\\", "k", "É", "[[:alpha:]_-]+", r"[^\s,]+", "a+?",
    r"\mb", "(a",
    "a{3,2}", "[b-a]", "*a", "a**", r"\b", "{'}", "(.*),(.*)", "y$", "[]a]", r"[\d-z]", "(?i)A", "a{300}",
    "^*",
]  # fmt: skip
_LIKE_PATTERNS = [
    "a%",
    "%B",
    "%a%",
    "ab",
    "_",
    "",
    "%",
    r"%\_%",
    r"a\_b\%",
    "%é_",
    "x_y",
    r"\\",
    r"%\a_",
    "%ß%",
]

# For the arguments that a template accepts as constants: (pattern of the signature, index) -> values.
CONSTANT_VALUES = {
    (r"(extract|date_part|date_trunc)\(", 0): _FIELDS,
    (r"timezone\(", 0): _ZONES,
    (r"date_trunc\(", 2): _ZONES[:5],
    (r"date_bin\(", 0): ["15 minutes", "1 day 00:00:00.5", "1 month", "0", "-1 day", "1 day -01:00"],
    (r"date_bin\(", 2): ["2001-01-01 00:07+00", "infinity"],
    (r"to_char\(", 1): _FORMATS,
    (r"\w*regex|substring\(text,text", 1): _REGEXES,
    (r"regexp_replace", 2): ["", r"<\1\\>", r"\&"],
    (r"regexp_replace", 3): ["g", "i", "n"],
    (r"(text|bpchar)\w*like", 1): _LIKE_PATTERNS,
    (r"numeric\(numeric", 1): [
        str((precision << 16 | scale) + 4) for precision, scale in [(5, 2), (2, 2), (4, 0), (38, 9)]
    ],
    (r"(varchar|bpchar)\(", 1): ["5", "8"],
    (r"(round|trunc|substr|substring|[lr]pad)\(\w+,int4", 1): ["-1", "0", "1", "2", "5", "20"],
    (r"(substr|substring|split_part)\(", 2): ["1", "3"],
    (r"split_part|string_to|string_agg|array_to_string", 1): [",", "ab", ""],
    (r"[lr]pad", 2): ["xé", ""],
    (r"format\(", 0): ["%s", "100%% of %s%s", "%L", "%", "%s%s%s"],
    (r"jsonb?_extract_path", 1): [
        "{a}",
        "{b,c}",
        "{b,c,-1}",
        "{1}",
        "{2,a}",
        "{0}",
        "{}",
        "{NULL}",
        "{+1}",
        "{-0}",
    ],
    (r"percentile_\w+\(float8", 0): ["0", "0.07", "0.25", "0.3", "0.5", "0.7", "1", "1.5"],
    (r"percentile_\w+\(_float8", 0): ["{0.5,0.1}", "{}", "{NULL}"],
    (r"width_bucket", 1): ["0", "-2.5", "NaN"],
    (r"width_bucket", 2): ["3", "10000.00", "0"],
    (r"width_bucket", 3): ["6", "11", "0"],
    (r"ntile", 0): ["1", "3", "200"],
    (r"nth_value", 1): ["1", "3"],
}
