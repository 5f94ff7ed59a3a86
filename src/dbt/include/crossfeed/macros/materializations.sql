{# CREATE OR REPLACE rebuilds nothing for an unchanged query, and otherwise swaps the view once it is ready. #}
{% macro crossfeed_define_view(query, is_materialized) %}
  {% set relation = this.incorporate(type='table' if is_materialized else 'view') %}
  {% set existing = load_cached_relation(this) %}
  {% if config.get('grants') or config.get('contract', {}).enforced %}
    {% do exceptions.raise_compiler_error('Crossfeed supports neither grants nor enforced contracts') %}
  {% endif %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ run_hooks(pre_hooks, inside_transaction=True) }}
  {% if existing and (existing.type != relation.type or should_full_refresh()) %}
    {% do adapter.drop_relation(existing) %}
  {% endif %}
  {% call statement('main') %}
    create or replace {{ 'materialized' if is_materialized }} view {{ relation }} as {{ query }}
  {% endcall %}
  {{ run_hooks(post_hooks, inside_transaction=True) }}
  {% do adapter.commit() %}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {% do return({'relations': [relation]}) %}
{% endmacro %}

{# A saved query of a source's table could not be queried or tested. #}
{% materialization view, adapter='crossfeed' %}
  {% do return(crossfeed_define_view(sql, adapter.reads_source_table(sql))) %}
{% endmaterialization %}

{% materialization table, adapter='crossfeed' %}
  {% do return(crossfeed_define_view(sql, true)) %}
{% endmaterialization %}

{% materialization materialized_view, adapter='crossfeed' %}
  {% do return(crossfeed_define_view(sql, true)) %}
{% endmaterialization %}

{% materialization incremental, adapter='crossfeed' %}
  {% do exceptions.raise_compiler_error("Crossfeed maintains every model incrementally: use materialized='table'") %}
{% endmaterialization %}

{% materialization snapshot, adapter='crossfeed' %}
  {% do exceptions.raise_compiler_error('Crossfeed does not support snapshots') %}
{% endmaterialization %}

{% materialization seed, adapter='crossfeed' %}
  {% set table = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=table) %}
  {% set query = adapter.format_seed(table, config.get('column_types', {}), config.get('quote_columns')) %}
  {% do return(crossfeed_define_view(query, false)) %}
{% endmaterialization %}

{# The catalog shows a materialized view as a table. #}
{% macro crossfeed__drop_relation(relation) %}
  {% call statement('drop_relation') %}
    drop {{ 'materialized' if not relation.is_view }} view if exists {{ relation }} cascade
  {% endcall %}
{% endmacro %}

{% macro crossfeed__create_schema(relation) %}
  {% do exceptions.raise_compiler_error('Crossfeed has only the schema public, and not ' ~ relation.schema) %}
{% endmacro %}
