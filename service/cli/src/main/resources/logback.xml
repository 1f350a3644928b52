<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <!-- LANTERNFISH_LOG=DEBUG says more about connections and retries. It is off, since it writes much.
       Turn it on to find a fault. Its cost was not measured, and it has no journal entry. -->
  <logger name="dev.lanternfish" level="${LANTERNFISH_LOG:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
